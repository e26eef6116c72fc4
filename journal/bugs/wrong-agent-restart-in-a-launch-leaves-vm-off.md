# An agent's restart during a launch left its VMs off

Found by a tester, a model, in the unreleased [confinement](../confined-guests.md).

**Cause.** The new agent killed the QEMU that had not been sealed. It then found that process in its earlier survey, and took it for a guest without a monitor that had ended.

**Fix.** A launch whose QEMU was never sealed has no guest to look for.

**Test.** The case of this name. The fix costs nothing.
