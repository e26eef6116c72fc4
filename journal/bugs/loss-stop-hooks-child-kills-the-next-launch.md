# A stop hook's child outlived its `stop`, and destroyed the next launch's guest

**Fix.** Only the hook was killed. It now runs under a subreaper, which ends all below it. See [the design](../guest-is-off-on-proof.md).

**Test.** `cases/guests/loss-stop-hooks-child-kills-the-next-launch.py`.
