# A move left writes on a vhost-user disk behind

**Found** by a tester (a model). Under the QEMU hook a snapshot and a move succeeded without a word, in 4 of 4 runs.

**Cause.** The agent asked only `query-block`, which does not list what another process serves. The disks hook read only `<disk>`.

**Fix.** The agent uses the list of known devices that `import --follow` has. The disks hook also reads `<filesystem>`, `<hostdev>` and persistent memory.

**Cost.** Such a guest can be stopped or moved only after `stop --force`. That includes one with a USB device, and under the QEMU hook one with a read-only shared folder, since QEMU does not say what they are. Each look makes two more calls to QEMU, and one for each disk.

**Test.** The case of this name.
