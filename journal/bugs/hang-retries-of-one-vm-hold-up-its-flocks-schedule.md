# Retries of one VM hold up its flock's schedule

Found by a tester (a model). It is a regression: the build from before the retries passes.

**The promise.** A schedule copies a flock at its period, and a lost host's VMs restart after `--restart-after`. A VM that cannot start holds back only those that come after it.

**How it showed.** VM `web` runs and writes, under a schedule of 5 s. The start hook of `db` hangs. Once the site tries `db` again, copies stop for the 60 s that were watched. With a hook that fails after 25 s, copies came 25 s apart for as long as it was watched.
In that run the host of `web` was killed too, and its restart took 39 s under a setting of 5 s. Without `--restart-after` the copies go on.

**The cause.** Each try in `crates/flock/src/guests/restart/retry.rs` is a launch job, which has the flock's lock for the hook's two minutes. Its pause is counted from the try's beginning, so the next follows a slow one at once. `restart::begin` finds the flock busy, and races the next try for it.

**The fix.** The site's own try gives the flock up after 5 s, and its hosts go on. The next pause begins only once a host has reported a failure, or after 150 s.

**The test.** The case of this name.
