# Skipped turns called a copy fresh under a libvirt overlay

**Found by** the tester of standby copies (a model), in 0.10.0. The standby called its copy 0 s old, and it lacked every write since the overlay.

**Cause.** A skipped turn trusted the disks' records, and asked no host.

**Fix.** That of [the same bug under a disks hook](wrong-idle-turn-calls-copy-fresh-under-overlay.md), whose case does not depend on timing as this one does.

**Test.** The case of this name.
