# A restored standby was ready by its backup's list of the lost site's flocks

**Found by** a tester (a model). The dry run was ready, and the failover done with no flock and no warning.

**Cause.** A list from a backup counted as the partner's last word.

**Fix.** A restore marks it until the partner has sent the changes since. Its flocks are still named, but the dry run is not ready, and the report says that there may be others.

**Test.** The case of this name.
