# `ok-to-stop` ignored a node without its journal folder

**Found by** the tester of guests' disks and storage (a model).

**How it showed.** The node refused every segment, while `status` was `ok`. `ok-to-stop` passed a second node, and writes hung.

**Cause.** Only a refusal for lack of room counted, and the health check never looked at that folder.

**Fix.** Any refusal counts for `ok-to-stop`. A node that cannot write to the folder counts as down, and the folder gets its own trial write, since it may be a mount.

**Test.** The case of this name.
