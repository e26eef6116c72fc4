# A follower that is killed at its commit leaves autostart on

**Found by** a tester (a model). The old host's next boot would have started the old guest beside its flock.

**Cause.** Autostart was turned off only after the commit.

**Fix.** It is turned off before the commit, and on again if the guests are resumed.

**Cost.** Two more `virsh` calls in the outage. A follower that is killed between those and the commit leaves autostart off, with no flock.

**Test.** The case of this name.
