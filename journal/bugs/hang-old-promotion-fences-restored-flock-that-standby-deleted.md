# An old promotion fenced a restored flock that its standby had deleted

Found by the model that fixed [the same with the copy kept](hang-third-sites-old-promotion-fences-restored-flock.md).

**Cause.** A site that had deleted a flock told its last term to all but that term's home, so the restored site never heard of the move back.

**Fix.** It tells that site too, in a field of its own, which only a confirmation reads.

**Test.** The case of this name. **Cost.** An optional field.
