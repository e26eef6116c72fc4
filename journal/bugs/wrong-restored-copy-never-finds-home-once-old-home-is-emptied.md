# A restored copy never found its home once the old one was emptied

**Found by** a tester (a model) of how copies converge.

**How it showed.** The site was `ok`, and its failover of the real home omitted the flock.

**Cause.** It asked only the holders that its backup knew, and that one had deleted the flock.

**Fix.** It lists its copies to every partner.

**Test.** The case of this name.

**Cost.** A partner learns the names of flocks that it never held.
