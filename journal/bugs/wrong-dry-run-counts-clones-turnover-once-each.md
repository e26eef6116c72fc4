# A dry run counted clones' shared data once for each in their turnover

**Found by** a tester (a model).

**How it showed.** The dry run said that clones would be refused for turnover, and then all of them moved.

**Cause.** `weigh` added each flock's own size to the turnover. Only its check of room knew what they share.

**Fix.** Where that would refuse a flock, the project's flocks together add no more than their distinct data.

**Test.** The case of this name.

**Cost.** One more estimate for each such project. The figure is still an upper bound: clones that come before a large flock can be counted with its bytes.
