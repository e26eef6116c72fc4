# Drains and launches kept choosing a host that could not run the guest

Found by a tester, a model. The emptiest host had another build of OVMF. Four drains failed on it, though another host could run the guest, and so did three launches. 0.6.0 fails the drains too.

**Cause.** Only a move between sites asked hosts whether they could start a VM.

**Fix.** Drains and launches ask as well, through `Hosts::prefer_able`. If some VM can start nowhere they choose as before, so nothing new is refused and the host's own error is shown.
The launch that ends a move does not ask again, since its guests are waiting.

**Test.** The case of this name, and `hang-launch-keeps-choosing-host-that-cannot-run-guest`. Each failed before the fix, and passed 5 runs of 5 after it.

**Cost.** A launch of guests makes one more call to each chosen host, which tries each bridge with a tap device. A silent host delays it by 1.5 s. This was not measured.
