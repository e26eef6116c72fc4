# A drain after a restore leaves a newer backup's journal behind

Found by a tester (a model).

**The promise.** After a restore and until the first `gc`, nothing stored after the backup is deleted (C16). `node drain --wait` returns only once three others have the node's data (S18), and `node remove` refuses a node that still has recent writes (S19).

**How it showed.** A guest flushes a write between two backups, and the older one is restored. The write's segment stays on its three nodes, as it should. Each of those is then drained and removed, with no `--force` and no warning,
and still has the segment in its `journal` folder. Once the newer backup is restored, the disk reads its old bytes, and `status` has no problem. 3 of 3 runs. If one of the three stays, the write comes back.

**The cause.** Judged from outside. A drain hands over every chunk, pinned or not, but replaces only the segments that the present catalog lists, and `disk::journal::ok_to_forget` asks only about those.
The segments that a restore's reprieve keeps are listed only in the newer backup, or in a saved log.

**Where else to look.** The same should hold while `status` names a fork, whose saved log may list such segments. That saved log is itself on one node, which can be drained and removed without a word.

**A fix to try.** While the reprieve or a fork lasts, have a draining node report the unlisted segments that it keeps, and have `node remove` refuse it until `gc` has run, or with `--force`.
A copy elsewhere would not help, since the newer backup names the segment's nodes.
