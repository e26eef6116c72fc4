# A guest with two CPUs could not move to QEMU 10

Found by a tester, a model. The error blamed a pid file.

**Cause.** A hash of all feature words had to be equal. With two CPUs QEMU 10 lists HT and CMP_LEGACY, which 7.2 does not. The refused arrival was then tried again beside its own QEMU.

**Fix.** Those two bits are left out. That was not the whole kind: of six models compared, Haswell, EPYC and `max` also gain emulated features in 10. So an emulated processor may have more than the guest was shown. A refusal is remembered.

**Test.** The case of this name.

**Cost.** A guest that has gained features cannot move back live to the older QEMU.
