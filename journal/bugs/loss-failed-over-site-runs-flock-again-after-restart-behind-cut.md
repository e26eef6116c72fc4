# A site that was failed over ran its flock again when it came back before its link

Found by a model that studied the losses of 0.9.0.

**Cause.** Its hosts served whatever the catalog assigned, and nothing told the site that it had been away.

**Fix.** [It asks first](../asking-after-an-outage.md).

**Test.** The case of this name.
