# A voter that was off while others joined refused them

**Found by** a tester (a model) of [enrolled keys](../enrolled-keys.md), which caused it. No release has this bug.

**How it showed.** Three of five voters were up, and the catalog stayed down until `node admit`.

**Cause.** The voter asked the catalog about the new keys, and then the nodes that it knew. All of those were down.

**Fix.** A refused node shows its references. If no catalog answers, a chain from a key that the voter knows lets it in, for 10 s at a time. The voter would let that key in, so it risks nothing new.

**A trap.** A removed machine can sign new keys into a node that has not heard of its removal. So a node signs only for keys on its own list, or such a key would leave with a signature that lasts.

**Tests.** The case of this name. `hang-node-that-was-away-refuses-newer-voters` does the same for a node with no vote, and for a paired site.

**Cost.** The first election takes a few seconds longer than with known keys.
