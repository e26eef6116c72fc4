# A dry run refused a copy that worked

Found by a tester, a model. With the quota of snapshots full and the newest snapshot holding a running flock's present state,
`copy --dry-run` was refused and `copy` passed.

**Cause.** [The dry run's count of the copy's snapshot](wrong-copy-dry-run-skips-snapshot-quota.md) took any journal for unsaved writes. A journal outlasts its fold by a minute.

**Fix.** The dry run still supposes a new snapshot, now at both sites. If that is refused, it has the hosts fold the disks and tries again with what they really hold.

**What lost.** Asking hosts whether anything is unfolded: a guest may have written the bytes that were there. A real cut: it needs a hold and the flock's lock.

**Test.** The case of this name.

**Cost.** A new call, `host.checkpoint.v1`, and a fold for each refused dry run of a running flock. With a host of 0.6.0 the first refusal stands.
