# Slowed writes wait on after the quota is raised

A tester, a model, raised a slowed project's quota to 1 TiB, and a 4 KiB write still waited over 40 s. [The bound on turnover](../turnover.md) caused it.

**Cause.** A large write read the quota once, and kept the project's turn while it waited by that figure.

**Fix.** It wakes when a quota changes, and reads it again.

**Test.** The case of this name.
