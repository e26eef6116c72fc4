# A new bridge must not unplug running guests

A card knows only its bridge, so the network keeps its former ones.

**Cause and fix.** See [revoking unplugs](../revoking-unplugs.md).

**Test.** The case of this name.
