# Room for moving copies about

## The problem

Layouts followed weights and racks alone, and a move ended only when every receiver had everything. Four cases showed it:
repair gave a lost node's rack mate more than it could hold, a returning node got a new share on top of its old one, a restored layout from before the site grew
filled every node, and a drain took the room that a move had reserved. In the first three the move never ended, and nothing was deleted during a move.

## The rule

A plan gives no node more than it has room for, beside a sixteenth of its size and what arriving flocks have reserved. What does not fit stays where it is.
So every move ends, each frees room at its donors, and the planner takes another step whenever one fits. It is all in `crates/site/src/budget.rs`.

| Choice | Why |
|---|---|
| Nodes report the bytes of each partition | A mean misleads just where it matters. After a restore the owners have only part of each partition, and the receivers have much of it already |
| The whole move is tried first | A site with room plans exactly as before |
| A node that has all of a partition may take it from a full donor at no cost | Otherwise full nodes that keep each other's partitions wait for each other |
| Only then, and a node with no room takes no empty partition either | In a small site most partitions are empty, so counts would become level while the bytes stayed |
| A partition gets two owners whatever the room | With one, a write would be confirmed on one copy |
| Repair ignores reservations | One can stand for days, and starts as the size of the disks. A missing copy matters more than a stalled transfer |
| A reservation counts only as far as the owners still have that room | Otherwise a stale one would keep a new node from relieving a full site |
| A receiver that runs out all the same loses half of what it is due, each time | The sizes are estimates. This ends the move whatever they say |
| Strays are deleted during a move, once the owners and receivers have them | A move that is cut short must give its room back |

A rack that is a little over its share goes without second copies, which the other racks pay for. That now gives way when it would fill one of their nodes to 85%,
by the switch that a rack with over three quarters of the weight already had. The budget alone would have left the rack mate at 94% and the others at half.

## Options that lost

These were weighed by argument, and not built.

| Option | Why it lost |
|---|---|
| Finish a move partition by partition | A full receiver has parts of hundreds and all of none, and nothing would keep it from filling |
| Weights that follow free room | Data would move whenever something else used a disk |
| Give a returning node its old partitions | It mends one case of four |
| Have nodes remember the layout for a restore | The nodes that it names have yet to join again |

## Cost

- Each plan asks every storage node for 4,096 numbers. So does a look at a move or a cramped layout, every 1 to 10 s, and `status` while the layout is cramped.
- A drain that would fill a node past fifteen sixteenths is refused, and repair stops there.
- A tight site takes several layouts where it took one.

## What stays

- Owners fetch what they lack of their own partitions until they are full. After a restore of an old layout that fills them, until the newer nodes have joined again.
- A node that does not answer is taken to have room, unless the layout is cramped. If it has none, the move is cut short once it answers.
- Guests' writes are never refused for a reservation.
