# `virsh save` fails just after an agent's restart

**Open.** A tester (a model) saw it 3 times of 3 under the newer QEMU, 2 to 5 s after the restart. It did not show after 15 s, or under QEMU 7.2. The guest runs on, and a second try worked.

**Likely cause,** by reading. The pause's flush meets disks that have not dialled again. [Only a live move makes them dial first](promise-live-move-of-libvirt-guest-fails-after-agent-restart.md).

**A fix to try.** Do the same when the agent adopts a guest. None was tried.

**Test.** The case of this name, expected to fail.
