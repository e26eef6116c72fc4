# A cutover leaves a guest off whose backing file has moved

**Found by** a tester (a model), in the review of that check. It was shut down, and libvirt could not start it again.

**Cause.** The check for missing files read only the stored definition, which lists no backing files.

**Fix.** The running domain's backing and data files must exist too. A volume, a bridge or a libvirt network that has gone is still not looked for.

**Test.** The case of this name.
