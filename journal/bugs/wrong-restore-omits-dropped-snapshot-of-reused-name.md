# A restore did not name a dropped snapshot whose name was reused

**Found by** a tester (a model) of the operator's tools. `dropped.snapshots` lacked `f@golden` when the backup had an older snapshot of that name.

**Cause.** Snapshots were compared by name.

**Fix.** They are compared by id. One that is whole in the log and only arriving in the backup is named too. It costs nothing.

**Test.** The case of this name.
