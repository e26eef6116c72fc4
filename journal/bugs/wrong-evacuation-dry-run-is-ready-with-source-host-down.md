# An evacuation's dry run was ready while a source host was down

A model found it. The real run then failed the flocks of that host.

**Cause.** The estimate said that it could not fold their writes, and the dry run dropped that.

**Fix.** Such a move or copy is named, unless it is a move with `--force`.

**Test.** The case of this name.
