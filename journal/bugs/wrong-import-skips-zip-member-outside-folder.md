# `import` skipped a zip member named with `../`

A tester (a model) found it.

**How it showed.** An archive of two disks imported as one of them.

**Cause.** The library gives no safe path for such a name, and the member was passed over.

**Fix.** Every file counts. Only the last part of its name is used, so none can be written outside the folder.

**Test.** The case of this name.

**Cost.** None.
