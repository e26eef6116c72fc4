# `gc` was blocked after a filling node restarted

Found by a tester (a model) of the link. Nothing was freed in the whole site, by the code for an hour.

**Cause.** Only the node that had opened the filling's hold closed it.

**Fix.** Its owner touches the hold every 4 s, and any link node closes one that has not changed for 20 s. Letting collection overtake it was passed over, since the record would have stayed for good.

**Test.** `cases/storage/hang-gc-is-blocked-after-filling-node-restarts.py`.

**Cost.** A catalog write every 4 s for each long batch. An owner that is paused for 20 s starts its batch again.
