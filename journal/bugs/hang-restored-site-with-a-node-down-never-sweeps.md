# A site that is restored with a node down never sweeps

**Found by** a model that tested collection. With one storage node of three down, a restored site freed nothing until the others restarted.

**Cause.** A node may sweep without a dead peer's stamps once the bound has passed the generation in which it started, but only under the layout of that start. A restore renews the layout's version. Any other change of layout, such as a join, had the same effect on a node that had restarted.

**Fix.** A node notes the generation at every layout that it takes up. That is the state of one that restarted at that moment, which the model of collection covers.

**Test.** The case of this name.

**Cost.** One read of the catalog by each storage node, for each layout.
