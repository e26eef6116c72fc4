# A second restore fenced flocks with their own term

Found by the operator tester, a model. After two restores, every flock with a standby was a copy at both sites.

**Cause.** The first restore raised the term and told the standby. The second heard that term, and took it for another
site's.

**Fix.** An unconfirmed flock passes over later terms that name its own site, which also covers a move away and back. It
is confirmed only once no paired site has a move of it to settle, since that site might take it back.

**Test.** `cases/catalog/promise-restore-twice-strands-flocks.py`, and `crates/flock/tests/restore_model.rs`.

**Cost.** An optional field in the answer to a letter.
