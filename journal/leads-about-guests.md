# Suspicions about guests and disks that showed no bug

Each was raised by a model that read the code, and was tried once on a local cluster.

| Suspected | Tried | Seen |
|---|---|---|
| A flock whose guests have all powered off cannot be moved or restored again | Moves with `--when complete`, `--force`, `--within` and `--disks-only`, two restores in a row, and `launch --vm` | All worked, and each move left it stopped. `--live` was refused, with its remedy. A further move booted it, as it does any stopped flock |
| An overridden `move` boots guests again | `stop --force`, with and without `--timeout`, while a plain move waited for a deaf guest, and with it while a forced one did | The move failed, the guest that had obeyed booted once only, and no QEMU was left |
| A bounded move's second try stops guests that are still booting | A guest that wrote 60 MiB as it stopped, and was deaf for 20 s into its next boot | The move waited, and the guest shut down cleanly both times. With `--force --timeout 15s` it was forced off the second time, as those options say. `downtime_s` was 17.7 and 15.3, since it includes that wait, which `--max-pause 5s` does not forecast |
| A flush misses a disk that was grown under QEMU | No cluster, but QEMU 7.2 and 10.0 on a disk that notes flushes | Writes from before and after the growth were flushed. `a_flush_covers_writes_from_before_and_after_a_disk_grew` keeps checking |

## Two moves that bring one MAC address

A hand-over checks the addresses in the transaction that claims them, so of two that race one starts over and is refused. In five rounds of four simultaneous moves with one address, each round ended with one guest on the bridge and three refusals.

## A new agent that takes over 30 s to attach

A snapshot or a move then fails with that cause, and can be repeated. The wait has a limit because a cut holds the lock that [a restart needs](bugs/hang-host-that-only-a-link-node-reaches-keeps-its-vms.md). This was not run.

## `launch --disks-only` may pick a host with no hook

By the code it does, and this was not run. The manual says to give the hooks to each host, and nothing records whether a flock is meant
for them. Preferring hooked hosts would break a flock that only wants its disks served: the packaged hook fails without a domain's XML,
and the QEMU hook makes the exports read-only.

## Writers of an arriving disk wait for a cut link

With the link cut, a client wrote seven sectors into each of 40,000 blocks that had not arrived. It stalled after 29,419
writes, or 205,933 sectors, and went on when the link healed. All 256 MiB then read back right.

No promise is broken. P3 allows a stall, and the passage of `docs/disks.md` which says that writes go on also gives both
conditions, as it did in 0.6.0: the map's top page must be there, and beyond 65,536 such sectors writers wait once 64 MiB are unfolded.
A missing top page was not tried. [The limits' reasons](old-disks.md#small-writes-to-an-arriving-disk) still hold.
