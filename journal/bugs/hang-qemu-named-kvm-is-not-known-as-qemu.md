# A QEMU named `kvm` was not known as QEMU

**Found by** a tester (a model) of public reports and outside assumptions.

**How it showed.** Its write to an ended launch hung, and its end was no proof for `stop`.

**Cause.** The agent went by the process's `comm`, which is a link's name or whatever QEMU calls itself.

**Fix.** It also goes by the program's file and its first argument, which is all that another user's process shows, and knows the name `kvm`. `flockshift bench relay` no longer counts as a client whose end is proof.

**Test.** `cases/guests/hang-qemu-named-kvm-is-not-known-as-qemu.py`.

**Cost.** Two more reads of `/proc` for each connection.
