# A node that was newer than a backup outlasted its removal

**Found by** a tester (a model) of the operator's tools. After a restore, `node remove --force` succeeded and the node went on serving backups.

**Cause.** A removal revoked only the key of an enrolment, which the backup lacked.

**Fix.** Nodes remember each other's keys, and a restore records those that the backup lacks. The removal's transaction revokes them, for nodes of any role. A key that no node remembered is [not admitted](../enrolled-keys.md) until it joins again.

**Test.** The case of this name.
