# The checker sampled the standby before a restore took effect

It failed once in CI, with `--restores 2 --seed 4` on a machine with a load of over 250. A model read the record.

**How it showed.** The copy that had been the standby's newest was gone after the restore.

**Cause.** The check was wrong. It took its sample, restarted two voters, and only then restored. The old catalog served meanwhile, and three later
copies arrived, which under `--keep-last 3` rightly displaced the sampled one. All three were kept through the restore.

**Fix.** The checker samples again once the restore has fenced the old catalog. That newest copy must be no older than the first sample's, and must be kept.

**Cost.** None.

<!-- area: catalog -->
