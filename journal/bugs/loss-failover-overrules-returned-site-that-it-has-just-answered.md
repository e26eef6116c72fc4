# A failover overruled a returned site that it had just answered

A tester (a model) found it.

**Cause.** The returned site's question only started the 8 s of silence again. Behind a one-way cut they passed once more, and the same failover went on. The census model had the right rule, in which the question ends the failover, and the code did not.

**Fix.** A failover records how often the site had come back when it was given, and promotes nothing once that count has changed. See [counting the silence](../counting-silence.md).

**Test.** The case of this name, and the model of `silence.rs`, which runs the code that ships.
