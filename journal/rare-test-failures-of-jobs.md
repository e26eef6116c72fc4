# Three rare test failures whose causes were not found

| Test | Seen | Tried |
|---|---|---|
| `a_cancelled_job_leaves_the_flock_running_and_nothing_half_made` | Once in 35 runs, 117 kB outlived three cycles | 240 runs, half of them pinned four at a time to two cores, and 123 scripted cancels followed by a cut link. None failed, and in 48 that were watched nothing was stored after healing |
| `a_cut_half_way_stalls_reads_and_resends_nothing_confirmed` | Now and then | 110 runs, 40 of them pinned two at a time to two cores. None failed |
| `many_readers_get_a_chunk_after_the_first_goes_away` | Twice in 25 runs of its file, at a load of about 130. In the one that was read, 31 chunks crossed for 29 | 40 runs of it alone passed |

In the scripted runs a cancelled job left 93 to 240 kB, and one cycle freed it. So 117 kB may be all of it, with no cycle sweeping, and not a late piece. The
test now prints the site's status and a further cycle when it fails. One late path is still unchecked by reading: a miss that outlives its caller is stored with no look at the job's hold.

The second test has a guest read a whole arriving disk, so [the wait for slow pieces](bugs/promise-guest-reads-cross-twice.md) may bear on it. The third fits a
guest's fetch going ahead after 300 ms without its claim. Neither was shown.
