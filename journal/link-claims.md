# Claims

## The problem

A chunk should cross once, however many jobs and guests want it. Looking in the site before asking is
not enough: for a round trip and a write, the chunk is on its way and nobody can see it.

## With and without

`link-claims/claims_off.rs` has four jobs pull the same 32 MiB while 64 readers fault through it, over
200 Mbit/s and 80 ms. One run each:

| | Copies on the link |
|---|--:|
| Look first, no claims | 3.85 |
| Claims | 1.006 |

The price was two small calls to each storage node that a piece touches. Claims have since
[moved into the calls](hundreds-of-nodes.md#one-call-for-many-steps) that are made anyway.

## The design

A storage node's table only says who holds a claim. The waiter then calls that link node, which hands
a guest the chunk as soon as it is verified, and answers anyone else when it is durable. Waiting at the
storage node was the first plan. It would make every guest but the first wait for a write, or send
each chunk through a third node in case somebody wanted it.

Promotion turned out to need little. Credit is taken before the claim and pieces are a few
milliseconds long, so a claimed chunk is already at the front of every queue that the destination
controls. What is left is a source that codes slowly. A guest waits one second for that, and then takes
the claim over. A shorter wait would improve the worst read, and send chunks twice on any busy machine.

A claim names its holder's fetch, and a waiter that finds the fetch gone passes over that one claim
only. So a lost release, a paused node and a race between two waiters all take the same path, and no
claim needs a clock.

## What failed

A test of 100 readers of one chunk found a convoy. Those who came just after the chunk was stored each
claimed it to look for it, and the others waited on that claim and were given nothing. After eight such
rounds they gave up with an error. Now a waiter that is given nothing looks in the site before it claims
again, and a fetch lets go of what it found before it leaves.

Clones of one missing base also made every disk's tasks compete for the same chunks. The walk now
leaves a leaf to the first disk that has it.
