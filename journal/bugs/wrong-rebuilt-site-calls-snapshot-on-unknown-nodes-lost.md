# A rebuilt site called a snapshot lost that unknown nodes held

**Cause.** A site's first roster names its members without their keys, which the leader adds once each has announced itself. A backup from before that holds the keyless roster, and one from 0.7.0 or earlier holds none. A restore then took any machine of a member's name for the member. So the rebuilt node counted as a witness that no other node had joined, and absence counted as proven.

The case failed only now and then in CI, which fits a race between its backup and that announcement. Run alone, the release build failed it 10 times in 10.

**Fix.** A member counts as heard only if the key that answered is its key in the roster, or else in the backup's enrolments. With neither, it is a lost witness.

**Rejected, unbuilt.** Keys in the first roster would not help the backups that exist. Treating every keyless member as replaced would name healthy nodes as lost after each restore of an older release's backup.
