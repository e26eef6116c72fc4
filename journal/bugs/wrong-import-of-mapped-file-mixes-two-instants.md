# An import of a mapped file mixes two instants

Open. **Found by** a tester (a model). The case of this name has the steps.

**Cause,** reasoned and not confirmed. A store to a page that is already dirty leaves the modification time alone.

**What to try.** Ask for a read lease, which Linux refuses while the file is open for writing, and read the file twice where none is granted.
