# A project fills the site with served snapshots

**Found by** a tester (a model). With two snapshots of 8 MiB allowed, it kept 80 MiB.

**Cause.** An export's lease pins its roots, and counted nowhere.

**Fix.** Each open export has a small record by project. A state that only exports keep counts as a snapshot in the quota and the bill. A schedule replaces its snapshots without asking for room, so a new export is refused too while the project is over its quota by such states. Under a quota a flock has at most 32 open.

**Cost.** A check of the snapshots' quota also lists the project's open exports.

**Test.** The case of this name.
