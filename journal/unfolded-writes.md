# Writes that cannot be folded

A stop ends by folding each journal into its root. That can need a cut link, a lost chunk, a root that was collected
before a restore, or room on a full site. The flock's record then has to say two things: that nothing runs, and that the
roots are not the whole disks. Several bugs came from saying the first in a way that implied the second.

| The record says | It means |
|---|---|
| No mode | Every disk is fenced and folded. Only a job that has just seen that, or a command that replaces the disks, clears it |
| A VM is off, or has no host | Nothing about its journals. Whoever needs its disks whole folds them first |

A job that has only folds left gives way. A stop or a launch takes its lock and records its VMs as off. `rm` ignores it.
`restore` and `promote` try each fold once more, and salvage the disks that can never be folded.

| Option | Why not |
|---|---|
| Call the flock stopped, and have every reader check for journals | Copies, clones, exports and moves all read roots, and so do nodes of the last release |
| Have a fence drop the writes that it cannot fold | The chunk may yet be mended. Only an operator's `restore` or `promote` gives writes up |
| Have the job that fences a former home salvage by itself | The same. It waits, and `rm` or `promote` ends it |
