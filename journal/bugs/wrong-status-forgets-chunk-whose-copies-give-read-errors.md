# `status` was ok although no copy of a chunk could be read

Found by a tester, a model. Keeping copies that give I/O errors caused it; 0.6.0 does not have it.

**How it showed.** Every copy of a chunk lay on a bad sector. `verify` and `export` failed, but seconds later `status` was healthy.

**Cause.** Asked whether it had a chunk, a node looked only at its index, unless the stamp had to rise. So the survey found the
snapshot whole and cleared what `verify` had noted.

**Fix.** A copy that gave an I/O error counts only if it reads again, whatever the floor. Its stamp is still raised first, so
collection keeps it.

**Test.** `cases/storage/wrong-status-forgets-chunk-whose-copies-give-read-errors.py`.

**Cost.** Each such question about a copy on a bad sector tries that sector again.
