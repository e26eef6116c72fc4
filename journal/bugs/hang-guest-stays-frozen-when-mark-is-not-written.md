# A guest stayed frozen when its mark could not be written

Found by the tester "connectors", a model. The agent was out of descriptors during a snapshot. The guest was frozen, and
never thawed.

**Cause.** A failure to write the mark was only logged, and a failure to read one counted as its absence.

**Fix.** A guest is frozen, or asked to shut down, only once the mark is written. A mark that cannot be read counts if
its file is there.

**Test.** `freezer::tests::a_guest_is_not_frozen_unless_its_thaw_is_on_record`.

**Cost.** Such a snapshot fails. Marks of what has happened already, such as a power-off, can still be lost.

`cases/guests/hang-guest-stays-frozen-when-mark-is-not-written.py` runs the whole path.
