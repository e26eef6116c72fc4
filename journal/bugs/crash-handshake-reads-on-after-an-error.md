# A handshake reads on after an error

Found by the fuzz target `records` within its first second. Five zero bytes sent to a node's port failed an assertion in rustls.
That is checked only in debug builds. A release build made a second alert, never sent it, and closed the connection.

**Cause.** After an error the handshake went on calling rustls until it gave something other than bytes to send. That last call
read the bad record again.

**Fix.** It stops once rustls has nothing queued.

**Test.** `a_handshake_that_is_not_tls_gets_one_alert`, in `crates/rpc/src/records/tests.rs`.

**Cost.** None.

<!-- area: disks -->
