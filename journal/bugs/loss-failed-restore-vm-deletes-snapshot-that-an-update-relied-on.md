# A failed `restore --vm` deleted a snapshot that an update relied on

A tester (a model) found it while trying to break [the fix that caused it](promise-restore-vm-leaves-spare-snapshots-that-fill-quota.md).

**How it showed.** A link node paused after the restore's cut. An `import --update` saved nothing, since that cut held the state. The restore then failed and deleted it, so flushed writes were in no snapshot.

**Fix.** That deletion is undone. Other commands may rely on any snapshot that is listed.

**Cost.** A restore that fails after its cut leaves one snapshot, as in 0.8.0.

**Test.** The case of this name.
