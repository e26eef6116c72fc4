# `disk add` advised a key that it could not take

**Found by** a tester (a model).

**Cause.** It shares a flock file's messages, but had none of its options.

**Fix.** It has `--format`, `--backing`, `--sector-size` and `--boot`, and the messages name them.

**Test.** The case of this name.
