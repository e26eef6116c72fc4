# The advised quota refused the promotion of an arriving flock

Found by a tester, a model. The source was lost during a move, and `promote --force` of an earlier snapshot counted the VMs twice. 0.6.0 has it too.

**Cause.** The flock that is set aside to keep the writes since the hand-over was made before the quota was checked.

**Fix.** It is recorded after the check, in the same transaction.

**Test.** The case of this name.

**Cost.** The project can be over its quota until that flock is removed.
