# A stolen backup posed as a paired site

**Found by** the model that fixed [the removed machine](leak-authority-key-outlasts-removal.md), looking for the same mistake elsewhere. A site made from the backup copied a flock to the real one's partner.

**Cause.** A partner was whoever its authority had signed.

**Fix.** Sites tell each other their enrolled keys, and refuse any other. [Enrolled keys](../enrolled-keys.md) has the design, the failed attempts, the cost and what is left.

**Test.** The case of this name.
