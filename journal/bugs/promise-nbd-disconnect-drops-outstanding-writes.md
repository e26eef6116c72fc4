# Writes sent before `NBD_CMD_DISC` were dropped

Found by the tester `assumptions`, a model. A client sent 400 writes and the request to disconnect, and closed without
reading. The last few were never made.

**Cause.** The server returned at the first reply that it could not send, with requests still in the socket.

**Fix.** It now reads what the closed socket holds. If the request to disconnect is there, it makes every change before
it.

**Test.** `every_write_before_a_request_to_disconnect_is_made`, in the NBD crate.

**Cost.** None but that of [the ordering](loss-dead-clients-write-overwrites-flushed-write.md).

<!-- area: disks -->
