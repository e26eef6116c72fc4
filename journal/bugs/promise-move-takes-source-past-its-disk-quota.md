# Moving away passed the disk quota

**Found by** a tester (a model) of the API, projects and locks.

**How it showed.** Three flocks whose disks had shrunk counted 24 MiB of 10 once they had left.

**Cause.** A flock counted its present disks at its home, and its largest snapshot elsewhere.

**Fix.** The snapshots that a flock leaves behind count for no more than its disks did.

**Test.** `cases/tenants/promise-move-takes-source-past-its-disk-quota.py`.

**Cost.** None measured.
