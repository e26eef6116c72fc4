# `stop` of an arriving flock waited for a cut link

Found by the tester `disks`, a model. After a few thousand sector writes to missing blocks, neither `stop` nor `launch`
returned until the link healed.

**Cause.** The host's last fold asked for each block over the link before it failed. Until then the disk kept its
writer, which is what `stop` and the next launch wait for.

**Fix.** The last fold of an arriving disk gets five seconds. After that the disk is fenced as if its host were dead,
and the stop's job folds it.

**Test.** `a_detach_does_not_wait_long_for_the_link`, in the disk crate.

**Cost.** Such a stop does not store the boot profile.
