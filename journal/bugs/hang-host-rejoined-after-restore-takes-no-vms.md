# A host that joined after the backup was given no VMs

Found by the operator tester, a model. It was joined again and showed as up, but `launch` waited.

**Cause.** An agent wrote its facts only when it started.

**Fix.** It writes them again after each restore.

**Test.** `cases/guests/hang-host-rejoined-after-restore-takes-no-vms.py`.

**Cost.** One more watch on the catalog for each host.
