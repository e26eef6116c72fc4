# With one of three storage nodes dead, a new disk on another stops imports and arrivals

**Open.** Found by a tester, a model. Imports, copies to the site and the I/O of guests that move in wait, and name both nodes. By the code that lasts until the dead node returns or is removed. 0.6.0 has it too.

**Cause.** A blank node stays unsure until it has compared with every owner. A look-up says no on two sure denials, or with a stand-in's, and a site of three has no stand-ins.

**Weighed, not built.** A look-up could say no once all nodes that answer lack the chunk. `a_wiped_node_cannot_deny_a_chunk_until_it_has_caught_up` demands the opposite for the same votes.
Every caller would first have to be shown to take that no for less than a loss.

**Test.** The case of this name.
