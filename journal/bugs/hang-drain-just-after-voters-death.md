# A drain just after a voter's death stopped the catalog

Found by the tester "operator", a model. One of three voters was killed, and another was drained at once. The leader chose itself and the dead one, and no command worked again.

**Cause.** A member counted as live if it had answered within the last second.

**Fix.** Before it changes the voters, the leader sends a heartbeat, and a majority of the new set must answer that one.

**Test.** `cases/catalog/hang-drain-just-after-voters-death.py`, which fails on 0.6.0.

**Not chosen.** Asking presence as well. It learns of a killed process at once, but of a machine that loses power only after seconds.

**Cost.** One round trip for each change of voters. A voter that dies between its answer and the change is still a second failure among two voters.
