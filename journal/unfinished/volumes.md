# Volumes

**Not landed.** Only the host's side is written (`host/src/port.rs`, `agent/ports/`). It compiles, and has never run
in an agent. Left: all of `flock`, routes, commands, kernel NBD, tests, the manual and the timings.

## Design
- A volume is a `--disks-only` VM with one disk, no processors and no memory, so cuts, fences, moves, schedules and
  quotas are the flock's. A table of its own would need each of them twice.
- Alone, it lives in a flock of its own, which keeps its snapshots also after it joins another. Joining moves the VM in
  one transaction, keeps the disk's id (`later_ids`), calls `Assignment::pass_to` and updates `Ports::flock`.
- An index from volume to flock is kept beside `ledger::post`. That step also removes the ports of a disk that is
  replaced, and refuses to resize an attached one. Clones of flocks are not indexed.
- `Description::check` must admit volumes and empty flocks, and `choose_mode` must force disks only.
- A **port** is one host's socket and device. It forwards reads and flushes to the holder. A write is never forwarded,
  since a late copy could undo a newer one: the host takes the assignment, and first tells the other port.
  The fence alone would let the old holder read old bytes from its cache (`ports/model.rs`).
- The stable path leads through a link in /dev, which a reboot removes, so a reused loop number cannot be reached.

## Open
- 40,000 lone volumes would slow `ls`, `status` and mending, which list every flock.
- Devices need root, and the packaged agent is not root. Whether the loop device really got direct I/O is not checked.
- A take-over waits for any job that has the flock's lock, and for a silent second host until that is detached by force.
- `take_up_again`, and a second attachment of one disk on one host, are untried with ports.
- The model leaves out forced detachment and flushes.
- Without announcements the model finds a wrong answer in 1.8 s. With them (4 launches, 3 writes) it
  passes, but takes over two minutes. Drop unreachable launches from its state.
