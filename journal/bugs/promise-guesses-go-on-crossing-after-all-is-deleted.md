# Guesses went on crossing after everything was deleted

**Found by** a tester (a model), in four runs of four. A clone of an arriving copy read 16 blocks. Then the clone was deleted, the copy cancelled and its flock deleted.
Ten seconds later the copy still filled the capped link, and three collections left 47 MB at a site with no flock.

**Cause.** What lies around a miss was fetched by tasks that nothing owned. Only a walk's tasks watched for the end of their job.
A guest's own chunks, and one that had overtaken its piece, were stored by such tasks too.

**Fix.** All work of a transfer that no caller awaits goes through `LinkNode::spawn_for`, and ends with the job. A node learns of that within a quarter of a second of any bytes that cross.

**Test.** The case of this name. After the fix 3 kB crossed, and nothing stayed.

**The checker's seed 3** once found 4.4 MB stored a second or two after a deletion. This cause fits, but that run was never repeated, so it is not proved.

**Cost.** None.
