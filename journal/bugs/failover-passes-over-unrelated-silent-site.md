# A failover must not wait for an unrelated silent site

It guards against the easy fix, which is to make every paired site answer.

**Cause and fix.** This is a further case for [the entry that has both](loss-failover-overrules-silent-third-site.md).

**Test.** [The case of this name](../../cases/homes/failover-passes-over-unrelated-silent-site.py).
