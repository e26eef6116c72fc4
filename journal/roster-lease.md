# A lease on the host's roster

## The problem

A host confirms writes while enough of the roster vouches for it, and of three nodes one is enough. So one node can also end a change of roster, while a host
that is cut off with the other two hears nothing. A restore then fences the new roster alone.

That host cannot tell this from a catalog that is down together with one storage node, when its writes should go on. So either those writes end in time, or the restore is refused.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| A change of roster needs so many old members that the rest cannot serve | A site of three could not replace a dead node |
| A lease needs so many members that the rest cannot change the roster | With no catalog and one node of three down, writes would stop within 6 s |
| A restore fences every roster that a host may still have | It needs no clock. But it refuses restores that the manual promises, until the operator calls running nodes lost |
| The host must have been sure of its roster within a minute | **Chosen** |

## The rule

- The host reads the roster every 5 s. With no catalog it asks so many members that the rest could not serve.
- A node vouches for no host whose members are older than its own.
- The leader hands out a notice before a change. Without it, new nodes can know a roster that no old one has heard of. A restore may fence those alone, while the old ones keep the host sure for ever.
- The roster lists the old members that may not have it. The leader strikes each off when it has, and all after 60 s.
- A restore that misses two nodes waits 60 s, not 6, if one is on that list and is not called lost.

`lease_model.rs` checks this with the shipped quorums, and shows that each of four guards is needed.

## The price

- With no catalog, writes stop after 49 to 54 s if the storage nodes that are down could serve by themselves.
- A change of members takes two more commits and one more round. Each host that serves disks reads one record every 5 s.

## Why both promises cannot be kept

The manual of 0.8.0 promised four things.

1. With no catalog and one storage node of three down, guests write on.
2. With two of three down, the catalog takes changes, so nodes can join and enter the roster.
3. A restore succeeds once five of seven storage nodes answer, with none called lost.
4. Once it has, no host of the old catalog confirms a write.

Take a host and storage nodes A, B and C. In one history the catalog and C die. In another the host, A and B are cut off, C vouches while four nodes join,
and the site is restored by those five. The host, A and B get the same messages in both for ever, so they act alike. Promise 1 has them confirm at every time in the first,
and so in the second, after the restore that 2 and 3 allow. That breaks 4. No lease, clock or record changes this, since it would be the same in both.
A refused connection proves nothing, as a firewall gives one too. Nor does having heard that C was down, since it can come back after the cut.

| Promise given up | What an operator would meet |
|---|---|
| 4 | Confirmed writes are lost |
| 3 | A restore is refused until two nodes that may be running are called lost, and then 4 holds only if they are off |
| 2 | The roster stays at three, so the same restore is refused |
| **1** | Writes wait until the catalog or C is back, and nothing is lost |

A longer lease only moves the line: the restore must wait as long as the writes may go on.

## What stays

A restore that needs `--lost`, or a lost machine's name, may still miss a roster that only the lost and the silent knew. It gets the same answers as in a site where that change never happened,
and where it must succeed. Only refusing every such restore would close that, and then no site could come back from the loss of most of its nodes.
