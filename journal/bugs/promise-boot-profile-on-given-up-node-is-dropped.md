# A boot profile that only a given-up node has is dropped

**Open.** Found by a model that read the code. It takes two damaged copies and the third's node down for ten minutes. The disk's next boot is then not fetched ahead.

**Cause.** The survey drops every profile that it cannot read.

**Why it stays.** Nothing was built. By the code, keeping the profile would have `copy` and `move` refuse a flock whose disks are whole, [as they once did](hang-lost-boot-profile-blocks-moves-for-good.md),
until the node is back or removed. A missing page of it would stop collection too. That is worse than losing a hint which the next boot records again.

**Test.** The case of this name, which is expected to fail.
