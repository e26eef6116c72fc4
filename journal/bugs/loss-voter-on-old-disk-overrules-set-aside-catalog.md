# A voter on an old disk overruled one that could not read its file

Found by a tester, a model. A confirmed flock vanished from a healthy site.

**Cause.** The unreadable voter went on as an empty one, and the old disk passed for whole.

**Fix.** [It is silent](../surviving-logs.md) until it can read its file, or the others have committed without it. Every voter knows an old disk by its mark.

**Test.** The case of this name, and `loss-damaged-voter-and-old-disk-overrule-confirmed-flock`.

**Cost.** Two small writes without a sync for each group of entries. Their time was not measured.
