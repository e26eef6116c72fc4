# A last copy was lost with its file under `gaps/`

**Found by** a model that read the code, and then shown by this case on 0.9.0.

**Cause.** Once a checkpoint had passed an unreadable stretch, an empty file was the only record that the stretch had never been replayed.

**Fix.** Each checkpoint lists the gaps after its ledger, where 0.9.0 stored nothing, so an older index opens unchanged. The files stay, since they cover a rebuild of the index that is under way, and indexes of 0.9.0.

**Cost.** A gap that was filled just before a crash is filled once more.

**Test.** The case of this name.
