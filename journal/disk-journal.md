# Where a guest's writes wait

## The problem

QEMU reconnects to a restarted NBD server without replaying the writes that it has had answers to.
A server that answers from its own memory, as the protocol allows until the next FLUSH, therefore
takes writes away from under a running guest when it crashes. The same gap breaks a cut across
hosts: if A was answered on a host that then died, and B followed on another, the flock's disks
hold B without A.

## Options

| A plain write is answered when | A host's crash | A host's loss | Cost of a write |
|---|---|---|---|
| the host has it in memory | the guest must be killed | unflushed writes go | none |
| the host has it in a local file | safe | unflushed writes go | a local write, and a second log to recover |
| **all of a segment's nodes have received it** | safe | safe | one round trip |
| they have all synced it | safe | safe | a round trip and three fsyncs |

Only the third was built. The fourth is what FUA asks for, so the benchmark's "write and flush" row
shows its price. The first two would win the write rows of that benchmark, as qemu-nbd does, but
each needs a way to tell that a guest has lost writes and to stop it. With the third a host keeps
nothing, and its restart is the same code as attaching somewhere else.

## What made it small

- **Positions are byte offsets in one stream.** A node appends and reads bytes and never parses an
  entry. The reader checks them, with a checksum seeded by the position.
- **A node never appends to a file that an earlier process made.** So a fence needs no record on
  disk, and a node that has not restarted can vouch for a segment's length alone. The first design
  always needed two of three answers. With this rule a segment on two nodes, in a site that is
  down to two, can still be recovered from one.
- **One operation does all repair.** "Write everything unsynced to a new segment, then list it"
  serves a slow node, a dead node, a long segment, a new host's recovered entries and a janitor's
  repair. There is no copying back and no record of a segment's end, which is the next one's start.
- **Segments are made at the first write.** Attaching is one catalog write, and a disk that was
  detached or has been idle for a minute has no journal to recover.
- **Tickets, not clocks, identify garbage.** A segment exists on its nodes before the catalog lists
  it, which looks just like an orphan. It carries the ticket that it was made under, and is garbage
  only once the ticket has changed.

## Wrong guesses

- *Listing a segment first and filling it second* saves a round trip, but listing cuts the previous
  segment short at the synced position. A host lost in between would take answered writes with it.
- *An empty disk counts as one of two answers.* It says nothing about length. Paired with an old
  disk it would shorten the journal, so it counts only when every node has answered.
- *A recovery can trust the list that it started from.* A janitor may replace a segment meanwhile
  and delete its copies. If the last one left is on an old disk, all three nodes have answered and
  the short copy wins. This came up while writing the model, after the first version was done. A
  recovery now reads the record again at the end.
- *A cut's hold protects its root.* It protects only the new chunks. The inherited ones lose their
  pin at the next fold, so the disk pins each cut until the hold closes.
- *A fold can keep its hold between attempts.* On a full site that hold kept collection from
  freeing the space that the fold was waiting for. Each attempt now takes a fresh floor.
- *A writer learns of a lost node from its next append.* A quiet guest sends none, and its journal
  waited 30 s for a fold. Replacing all three nodes in that time, each once the site was healthy
  again, and then killing the host lost flushed writes. A writer now watches its connections to
  the segment's nodes, and janitors look whenever a node comes or goes.

## The model

`crates/disk/src/journal/model.rs` drives the shipped `Chain` and `choose` through a writer, a new
host, a janitor, restarts, one old or empty disk and a power cut. It searches 1.36 million states
with two entries and no janitor, and 0.95 million with one entry and a janitor. It finds a lost
write when any of four rules is taken out.

With restarts and deletions as steps of their own, the search passed 2.6 million states with no end
in sight. Neither shows until a node is asked, so they became outcomes of the question. Two entries
and a janitor together still took too long for the test suite, and were not searched to the end.
It also has one append in flight, where the writer now overlaps several. A node applies them in
order, so its copy is still a prefix of the journal, which is all that the rules rely on.

## Speed

The first run of `bench/disk-io.sh` had cached reads at two to five times qemu-nbd's rate, and two
bad gaps: first reads and writes. We blamed the fold for the writes, since it hashes, compresses and
stores every byte again. But a 48 MiB burst, which never waits for a fold, ran at the same 170 MiB/s
as a long stream. The limit was having one append in flight, with the host and the nodes taking turns.

| Ratio to qemu-nbd, two alternating runs each | Before | After | Change |
|---|--:|--:|---|
| First sequential read, 128 KiB, 1 in flight | 0.19, 0.23 | 1.60, 1.17 | read ahead of a scan |
| Sequential write, 1 MiB, 8 in flight | 0.21, 0.15 | 0.51, 0.24 | up to 8 appends of 1 MiB overlap |
| Random write, 4 KiB, 16 in flight | 0.32, 0.38 | 0.75, 0.43 | a node copies small appends on the thread that received them |
| Random write, 4 KiB, 1 in flight | 0.18, 0.27 | 0.34, 0.22 | the same, with no clear gain |

These were release builds with their data in memory, on a machine under a load of 60 to 100, and
other parts of the system changed between the two. What is left of the last row is the round trip
itself. Only answering from the host, the first two options above, would remove it.

## Counting journals in `healthy`

`healthy` counted chunks only, so an operator who restarted nodes one by one on its word could take a journal's last
vouched copies. Counting them exposed a second fault: a writer that had started a segment on two nodes looked for a third
only every 30 s, and shunned a restarted node for 20 s, so an honest `healthy` would have been that late after every
restart. It now looks every second, and shuns a node that hung up for one second, since a refused connection costs a writer
no wait. A node that was slow is still shunned for 20 s. The first tests of this passed without the change: their host sent
no heartbeats, so the janitors took it for dead and repaired the journal themselves.

## A reading of every sync

Packs, the index's checkpoint, marks, journal segments, the catalog's file and the node's files each sync the file and then
its folder. Two things were missing. Nothing synced the name of a new data folder or node folder in its parent. And a host's
marks, unsynced because a power cut ends the processes that they describe, could outlive one in a `run_dir` on disk and keep
the start hook from running. They now carry the boot's id.
