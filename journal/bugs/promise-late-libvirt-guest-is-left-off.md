# A libvirt guest that obeyed a failed stop late could stay off

Found by a tester of the fixes, a model. It happened in 5 of about 28 late shutdowns, where an ended QEMU lingered for 1 to 2 s.

**Cause.** The agent ran the start hook once, and the hook does nothing while libvirt still lists the domain.

**Fix.** The boot stays owed, by a mark, until a client connects. The hook is run again after 5 s, and then at doubling intervals for ten minutes. A hook that fails, or another
`stop`, ends that. The same holds for a guest that obeyed in time while another did not.

Waiting in the packaged hook lost: it would mend no operator's own hook.

**Test.** The case of this name, and `the_start_hook_is_repeated_until_a_guest_that_obeyed_late_is_back`, which needs no race.

**Cost.** Up to seven more runs of the start hook.

**Left as it was.** Any client counts. Counting only writers would boot a guest that only reads once too often.
