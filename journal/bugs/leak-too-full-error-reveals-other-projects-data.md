# The error for a full site revealed other projects' data

Found by the `access` tester, a model.

**How it showed.** A project's dry run said how much a flock would need, which leaves out whatever any project has stored there. It also gave the site's free room.

**Cause.** The figures were in the error's text, which reaches every project.

**Fix.** They go to the link node's log. Whether a flock fits at all still depends on what the site holds.

**Test.** `cases/tenants/leak-too-full-error-reveals-other-projects-data.py`.

**Cost.** An operator reads the figures in the log, or the room in `status`.
