# A project can fill the site with copies that it has deleted

A developer, a model, left it open when [imports were bounded](promise-project-fills-the-site-with-deleted-data.md). Copying and deleting under a quota of 8 MiB filled a site of 96.

**Cause.** Only imports counted toward the bound.

**Fix.** What a transfer lands counts as [turnover](../turnover.md), and none is admitted while that is excessive. That file has the costs.

**Test.** The case of this name.
