# A failed move started VMs that `stop --force` had ended

Found by a tester, a model. On a full site the stop took the VMs away and failed at its folds. A move then failed too, and served them again.

**Cause.** The failed stop recorded nothing, so the VMs still counted as launched, and a move that fails launches all such.

**Fix.** A stop that fails with only its folds left counts its VMs as stopped, as one that is overtaken does.

**Test.** `cases/moves/wrong-failed-move-relaunches-flock-stopped-by-force.py`.

**Cost.** A move that then succeeds leaves them stopped too, unless a second `stop` has finished first.
