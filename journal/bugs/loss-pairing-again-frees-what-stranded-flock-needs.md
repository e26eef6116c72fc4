# Pairing again freed what a stranded flock was fetching

Found by a tester (a model) of the link. The destination gave its source up and was paired again. The source then collected the running flock's data.

**Cause.** The source heard that the job was severed, and dropped its pin, though the transfer was open.

**Fix.** A job that ends without a report that the transfer is closed leaves a [need](../needs.md).

**Test.** `cases/homes/loss-pairing-again-frees-what-stranded-flock-needs.py`, and `crates/flock/src/transfer/needs_model.rs`.

**Cost.** A question to the other site about once a second, while a need is open.
