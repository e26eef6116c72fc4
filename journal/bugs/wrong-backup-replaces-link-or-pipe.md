# `site backup` replaced a link or a pipe

A tester (a model) found it.

**How it showed.** The command succeeded, but the file behind a link kept its old backup, and the reader of a pipe got nothing.

**Cause.** A temporary file was renamed over the path, whatever was there.

**Fix.** A link is followed, and the file behind it replaced in one step. A pipe or device is written to. A link that leads nowhere is refused, since its disk may not be mounted.

**Test.** The case of this name.

**Cost.** A plain backup now passes through memory, as an encrypted one did.
