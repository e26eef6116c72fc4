# An import that was held up blames its NBD server

A developer, a model, saw `hang-import-of-long-zero-run-is-ended-as-idle` fail on a loaded machine with "its server gave no answer in 60s". That case steps the client's clock by 40 s
twice a second, which is how a suspended process sees time pass.

**Cause.** The limit counted time in which the client did not run.

**Fix.** It is sixty waits of a second, so a pause uses up only one.

**Test.** That of `crates/image/src/source/remote.rs`.

<!-- area: disks -->
