# A site of two called a snapshot saved before its second node had it

**Found by** a model that set out to write a case for [a narrower lead](loss-two-node-site-forgets-debt-to-its-copy.md). With the second node's catalog slow to write, and both killed as `snapshot` returned, three runs of three lost the snapshot.

**Cause.** Only the reply to the commit waited for the copy. But that goes to the job's runner. The command watches the job's record, and a watch or a read was answered as soon as the lone voter had applied the change.

**Fix.** Such a change stores a debt with itself. No read or watch tells of a record that is as new as a debt until the copy has it, and a second commit has struck the debt off.
Older records stay readable, since the second node may need them in order to start. Sites with several voters, or one node, store no debts.

**Cost.** One more small commit for each snapshot, in a site of two.

**Test.** The case of this name.
