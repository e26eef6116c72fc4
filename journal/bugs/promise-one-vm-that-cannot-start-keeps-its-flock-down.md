# One VM that could start nowhere kept its flock down

**Found** by a tester (a model). The other VM of the dead host was never restarted either, in 3 of 3 runs.

**Cause.** A flock's lost VMs were placed together, and one refusal failed the transaction.

**Fix.** If they cannot all be placed, each is tried in its order, and only the refused ones stay.

**Cost.** None.

**Test.** The case of this name.
