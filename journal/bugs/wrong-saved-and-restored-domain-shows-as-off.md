# A saved and restored domain showed as off

**Found by** a tester (a model) of public reports and outside assumptions.

**How it showed.** After `virsh save` and `restore` the guest ran, `show` said `off`, and `stop` failed at its timeout.

**Cause.** Saving ends QEMU, which looks like a power-off, and nothing took the next QEMU on.

**Fix.** While a guest of the QEMU hook is off, the agent tries its monitor every second and before each stop or launch, and adopts a QEMU that answers. A guest that had ended and is seen on counts as begun.

**Test.** `cases/guests/wrong-saved-and-restored-domain-shows-as-off.py`.

**Cost.** One attempt to connect each second for each such VM.
