# The role `backup` is refused a chunked request

A tester, a model, sent a snapshot's two-byte body with `Transfer-Encoding: chunked`, and was told that it needs `operator`.

**Cause.** A body of unknown length counted as large, and large ones are for imports.

**Fix.** The server reads up to 64 KiB before it decides.

**Test.** The case of this name.
