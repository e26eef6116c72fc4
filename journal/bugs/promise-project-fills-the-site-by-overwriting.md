# A project can fill the site by overwriting its disk

The manual admitted it, and a developer, a model, wrote the case. Under a quota of 8 MiB, 27 overwrites filled 256 MiB, and another project could not import.

**Cause.** What a write replaces is nobody's until it is collected.

**Fix.** Hosts count writes as [turnover](../turnover.md), and slow them while that is excessive. That file has the costs.

**Test.** The case of this name.
