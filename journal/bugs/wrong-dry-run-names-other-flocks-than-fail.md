# A dry run named other flocks than failed

The promise check of 0.8.0, made by a model, found it.

**How it showed.** For a quota the dry run named the last four of eight flocks, and three others failed. For room it named none.

**Cause.** Flocks of one priority raced for admission, and room was only summed.

**Fix.** The real run holds back those that the dry run names. See [which flocks fail](../which-flocks-fail.md).

**Test.** The case of this name.

**Cost.** One round trip before a plan begins, and up to 20 s where a quota or room is short.
