# A voter that was killed during its rewrite left a hidden catalog

Found by a tester, a model, after [read errors came to cause rewrites too](loss-bad-sector-ends-running-lone-voters-catalog.md).

**Cause.** The new file was prepared in a temporary folder, which only that process would delete.

**Fix.** The folder has a known name, and a start deletes it. A voter that starts without a whole catalog keeps it, since it may be the only good copy.

**Test.** The case of this name.

**Cost.** None.
