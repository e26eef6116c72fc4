# An arriving disk stalled after its agent restarted

Found by the tester `disks`, a model. With the link cut and 45,000 sectors written in missing blocks, all writes hung 63
MiB after a restart of the agent.

**Cause.** A fold journals such sectors again, and refused to once the journal was long. Recovered entries took none of
the writers' budget, so the journal grew past that bound, and only a fold could have shortened it.

**Fix.** Recovered entries take budget. The first copy is never refused, and a fold that is tried again stops where the
last one did and uses its copy.

**Test.** `writes_go_on_with_the_link_cut_however_long_a_journal_is_inherited`, in the disk crate.

**Cost.** After a restart, a guest with a full journal waits for one fold before it writes; not measured.

<!-- area: moves -->
