# Nodes sent no TLS alerts after the handshake

Found by the tester "access", a model.

**How it showed.** A damaged record, an oversized one and `close_notify` were all answered by closing.

**Cause.** The record layer could not seal an alert.

**Fix.** The reading side notes the alert, and the writer sends it last if the kernel has room. Records of the wrong outer type or
with too much plaintext are refused, and a peer's alert is named. A node that closes first still sends no `close_notify`, and
session tickets are still fatal.

**Test.** `the_peer_is_told_why_its_records_are_no_longer_read` in `crates/rpc/src/records/tests.rs`.

**Cost.** None.

<!-- area: tenants -->
