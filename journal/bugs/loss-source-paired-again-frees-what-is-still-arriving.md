# A source that was paired again freed what was still arriving

Found by a tester (a model) of the operator's tools. After `site unpair --force` and a new pairing, `rm` and `gc` at the source damaged the running flock.

**Cause.** Unpairing dropped the job's pin, and pairing brought nothing back.

**Fix.** The [need](../needs.md) of a site that was given up lasts as long as its snapshot, and holds again once the two are paired. If the snapshot went first, the pairing stops sweeps as a restore does.

**Test.** `cases/moves/loss-source-paired-again-frees-what-is-still-arriving.py`, and `crates/flock/src/transfer/needs_model.rs`.

**Cost.** Pairing with a site that was given up shows a short `confirm` job.
