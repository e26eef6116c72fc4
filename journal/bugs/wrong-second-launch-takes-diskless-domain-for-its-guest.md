# A second launch took a domain without disks for its guest

**Found by** a tester (a model) of the fixes to guests, before their release.

**How it showed.** After `move --force` there and back, the start hook refused the old domain. The next `launch` succeeded, and booted nothing.

**Cause.** The [drain's fix](loss-drain-fences-running-guest-taken-for-unbegun.md) counted a guest as begun if it was `on` after a failed start. A status hook answers by the VM's name, whatever the launch.

**Fix.** Only a start hook's success makes someone else's guest begun. The drain does not depend on that.

**Test.** `cases/guests/wrong-second-launch-takes-diskless-domain-for-its-guest.py`.

**Cost.** As in 0.8.0, a guest that runs though its start hook failed is still owed a start, so it boots again if it powers off and its agent restarts.
