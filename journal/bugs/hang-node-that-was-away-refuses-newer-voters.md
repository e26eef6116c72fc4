# A node and a partner that were off must follow a site's new keys

It came with enrolled keys, and replaces the voter and the link node while the others are off.

**Cause and fix.** This is a further case for [the entry that has both](hang-voter-that-was-away-refuses-newer-voters.md).

**Test.** [The case of this name](../../cases/catalog/hang-node-that-was-away-refuses-newer-voters.py).
