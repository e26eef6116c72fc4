# The audit log shows a project other projects' flocks

A tester, a model, ran a plan of several projects with `--project acme`, and acme's admin read the others' names. [Keeping a plan's steps](wrong-audit-misses-what-a-plan-moves.md) caused it.

**Cause.** The entry kept every step. The developer had judged that nobody would name another project's flock in such a request, but that is how one file is run for one customer.

**Fix.** An entry that a site's credential makes in a project keeps only that project's steps.

**Test.** The case of this name.
