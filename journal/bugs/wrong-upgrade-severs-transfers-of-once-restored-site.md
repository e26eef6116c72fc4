# An upgrade severed the transfers of a site that was once restored

**Found by** a tester (a model) of the operator's tools. Copies and moves ended as `unknown`, for a restore from before they began.

**Cause.** Release 0.7.0 kept no record of a partner's epoch, so an old restore looked new.

**Fix.** Such an epoch is its restore's time, so it severs only the transfers that are older.

**Rejected, unbuilt.** Severing none. A transfer that was open across that restore has lost its other half.

**Left.** The comparison rests on the two machines' clocks, and applies only to restores by 0.7.0 or earlier.

**Test.** The case of this name, which needs a binary of 0.7.0.
