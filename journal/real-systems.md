# Meeting systemd, libvirt and the last release

## Problem

The unit, the libvirt XML and the hook examples had been written from their manuals and never run, and
no two releases had met. Debian 12's libvirt is too old to validate the XML, and there was no systemd to
run the unit under.

## Where to run them

| Option | Result |
|---|---|
| libvirt from Debian 13 in a chroot | Not tried: no systemd, polkit or AppArmor, which is where the trouble was likely |
| A Debian 13 machine in QEMU, its domain emulated again | The domain had printed nothing after 5 minutes |
| The same, with KVM inside on the emulated CPU's SVM | The domain boots in about half a minute. Chosen |

Under QEMU 7.2 the machine's kernel panicked in one run of four, with a corrupted stack while it ran its
own guest. Under QEMU 10 the domain once reset in the middle of a line, and went on with no write lost.
That, and a run's length, keep it out of CI.

No run has yet reached the script's last line. The best passed every step up to the demo, whose import then
gave up on a catalog that was silent: two whole sites ran in an emulated machine on two cores that the test
suite was using too. With the cores to itself the demo got as far as its move, and was stopped after about ten minutes.

## What had to change

From reading the old page as its user would:

- It said to run QEMU and the agent as one user, which a packaged libvirt does not do. Sockets are now
  open to the group, and the run folder decides who reaches them.
- The start hook called the API, so every host needed a credential and its site's name, to learn URIs that
  it had been given as arguments. `libvirt --disks` prints the XML from those.
- The hooks named a domain after its VM, so two flocks' `db` collided. The start hook failed when run a second
  time, and the stop hook failed on a domain that was off and pressed the power button only once.

From running it:

- At shutdown the node and libvirt's guests were stopped together. A guest then waited for its disk, by
  `<reconnect>`, while libvirt waited for the guest. The unit is now ordered before `libvirt-guests`.
- A node that refused to start printed a JSON document of four lines into a log of one object a line.
- On a busy boot the 5 s trial of KVM timed out, and the host fell back on emulation.

Walking the manual by hand found more: a refused join left its data folder claimed under the wrong name,
`0.0.0.0` was taken as an address for others to call, the test script installed no C compiler on a bare
system, and the page drew a disk that was 89% there as wholly missing, because leaves are sealed in batches.

## Two releases

The promise checker was the first idea for the load during an upgrade. But it expects faults, so a command
that fails cleanly breaks no promise, and a mix of releases that refused every move could pass.
`scripts/check-upgrade.sh` allows no command to fail, and waits for a whole round of moves after each node.
Each run from 0.1.0 has passed, with 25 to 40 rounds and 3,500 to 5,500 guest writes.
