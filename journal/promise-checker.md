# The promise checker

## The problem

Each crate's fault tests were written with its code, and share its author's assumptions. The promises
needed a judge that knew only what users are told. So the checker was written from the design and the
manual before any source was read. It is in Python, which rules out shared code and needs no build.

## Choices

- **Blocks that name themselves.** Each 4 KiB is an 8-byte number and a SHAKE stream of it. A block read
  is one integer in the record, and nothing compresses, so link bytes can be counted against data.
- **Intervals, not a search.** With unique values, a block could have held a value from the start of its
  write until the end of the first write that began after that one ended. A read must meet that
  interval. A cut is right if all its blocks' intervals share an instant, which is exactly P2. This is
  weaker than linearizability in one way: two reads may disagree about a write that is still in flight.
- **No timeouts on NBD requests.** A request given up on a paused host could land after later ones, and
  would look like a fault of the system. QEMU waits too.
- **Quiet trials for P5 and P6.** Under mixed load the bytes that must cross are not known closely
  enough, and a job's `link_bytes` is the system's own word. Alone on the link, a sound build carried
  1.01 to 1.02 times what was needed, so the limit is a tenth.
- **The run lasts until its races have happened.** On two busy cores, three tenants finished three moves
  in the whole run. A fixed time would pass with nothing tested, or fail at random.

## Broken guards

One run each, at seed 1, of one development build with every patch of `checker/mutants/`, each behind
an environment variable. Times include about 30 s of trials, on 32 cores with a load of 90 to 160.

| Patch | What it breaks | Verdict | After |
|---|---|---|--:|
| P1 | Journal recovery forgets the last entry | P1: a block lacked its last acknowledged write (two runs) | 54 s, 45 s |
| P2 | A cut holds no writes | P2: one block was 0.16 ms older than the others allowed, within 15 cuts | 93 s |
| P3 | A read that waits 10 ms for the link gets zeros | P3: 32 reads | 39 s |
| P4 | Marking skips each pin's first root | P4: `verify` missed chunks, and a copy stalled | 64 s |
| P4-holds | The sweep ignores open holds | progress: a copy stalled for good on a collected page | 65 s |
| P5 | A transfer trusts no seal or stored chunk | P5: 33.8 MB crossed where 12.8 MB remained. P6 too | 50 s |
| P6 | Claims are ignored | P6: 21.2 MB crossed for 16.8 MB | 36 s |
| P7 | A forced stop or move does not fence | P7: 24 violations. P1 too | 52 s |

The first run of the P4 patch was reported only as a lack of progress, because the copy stalled before
anything was read. A stall is now followed by `verify` of every kept snapshot. P4-holds is still named
that way: from outside, a transfer's lost chunk looks like any stall. P2 depends on a race of under a
millisecond, so a short run may miss it.

## What it found

| Seeds | Finding | Outcome |
|---|---|---|
| 1, 2 | A restarted storage node hung and stayed down | The build predated the fix of a deadlock between two catch-up pulls. It has not recurred since |
| 3 | A copy of data that the destination held sent two chunks | The rule was wrong. The import had borrowed a boot profile: by hand, 0 chunks crossed before any boot and 2 after. An image that shares nothing must send 0, and one that may borrow, 2 a disk |
| 4, 5 | About 30 MB stayed after everything was deleted, and `gc` named no cause | A `verify` whose node was killed kept its pin for an hour. Deleting a flock now ends such pins |

For the last, the rule was first loosened by a snapshot for each reader that a fault had met. That
would have hidden any leak of that size, so it was taken back and the system was fixed.

No run lost a write, read a wrong byte, tore a cut or had two writers. All runs were on one machine,
where a kill drops no unsynced write. The mode for separate machines ran once, on a local cluster with
no faults.
