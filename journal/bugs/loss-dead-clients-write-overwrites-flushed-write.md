# A dead client's write landed on a later client's flushed one

Found by the tester `disks`, a model. A client died with large writes unanswered. The next client wrote and flushed a
block, and the dead one's bytes then replaced it.

**Cause.** The server let a departed client's writes finish in the background. They queue for the disk's budget a piece
at a time, so later writes overtook them.

**Fix.** A client that hangs up loses its unanswered requests, unless it asked to disconnect. Either way, other
connections' requests start only once it can change nothing more (`nbd::Clients`). After each read of a socket the
server asks the kernel who has hung up, so the order does not depend on which task runs first. The agent's own QEMU is
served by the same code, so one that dies and is booted again is covered.

**What lost.** Finishing every departed client's writes first would keep a restarted hypervisor, and `stop`, waiting for
as long as an outage holds those writes up. Ordering only new connections would miss a client that was connected
already.

**Test.** `no_write_of_a_client_that_has_gone_lands_on_a_later_one`, in the NBD crate.

**Cost.** One `epoll_wait` for each batch of requests, on sockets with more than one connection; not measured. A client
that asks to disconnect and leaves writes waiting holds up the VM's other connections, reads too, until they are made.
