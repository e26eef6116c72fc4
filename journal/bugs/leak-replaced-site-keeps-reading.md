# A replaced site went on reading

Found by the tester "access", a model.

**How it showed.** After `site pair --replace`, the old site finished its copy over the connections that it had open.

**Cause.** Trust in an authority was judged only at the handshake.

**Fix.** Each trusted authority has a token that is cancelled when the trust ends. That closes its TCP and QUIC connections, in
both directions.

**Test.** `a_site_that_is_no_longer_trusted_loses_its_open_connections` in `crates/rpc/tests/calls.rs`.

**Cost.** A second check of the certificate when another site is dialled. Not measured.
