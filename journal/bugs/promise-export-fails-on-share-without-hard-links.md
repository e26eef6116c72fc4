# An export failed on a share with no hard links

Found by a tester of the clients, a model. An export to sshfs without hard links failed at its last step.

**Cause.** The fix for [`loss-export-replaces-files-without-force`](loss-export-replaces-files-without-force.md) renamed with `RENAME_NOREPLACE` or `link`, and such a share has neither.

**Fix.** Where those fail, it looks for a file in the way, under the export's lock, just before a plain rename.

**Not chosen.** Taking the name first with an empty file. A crash would leave an empty image under its final name.

**Test.** `cases/disks/promise-export-fails-on-share-without-hard-links.py`.

**Cost.** On such a share, another program's file is replaced if it appears between the look and the rename. Another export's cannot.
