# After a host's reboot, a moved VM that had gained a disk ignored `after`

Found by a tester, a model.

**Cause.** A guest that lies paused after a move is started when its disks change, so that it can be given them. That was
also done when the guest had gone with its host, which booted it at once.

**Fix.** The agent first looks for the paused guest. If there is none, the VM boots in its turn, with the new disks.

**Test.** `cases/guests/promise-reboot-ignores-after-once-disk-was-added.py`.

**Cost.** None.
