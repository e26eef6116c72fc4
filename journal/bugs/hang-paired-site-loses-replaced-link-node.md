# A site lost track of its pair's link nodes

Found by the tester "operator", a model.

**How it showed.** West replaced its only link node within a minute, and every copy to it stalled.

**Cause.** East only asked, once a minute, and only nodes that it knew.

**Fix.** Each link node also tells the other site of its own list, at its start, at each change and once a minute.

**Test.** `cases/homes/hang-paired-site-loses-replaced-link-node.py`.

**What went wrong.** The first version gave the call a name that live moves already used, so their handler took it and nothing was
recorded. A cluster test written for it passed all the same, and was dropped.

**Cost.** A new call, `link.wan.own-roster.v1`, which adds a little to an idle link.
