# One damaged journal entry cost all the earlier flushed writes

**Found by** a model that studied the losses of 0.9.0. With the last of 20 flushed writes damaged in every copy, `restore` kept none of the other 19.

**Cause.** Recovery gave either a whole journal or an error, and the fence folded nothing after an error.

**Fix.** The fence folds the entries before the damage, and the disk stays refused until `restore` saves them. [The journal](../journal-damage.md) has the options.

**Test.** The case of this name, and `cargo test -p flockshift-disk damage`, which spoils three copies at random.
