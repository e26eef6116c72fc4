# A cancelled copy later showed as `done`

Found by rerunning an earlier round's case, which a model wrote. A copy under a clone was cancelled with the link cut. After the
link healed, its state went from `cancelled` to `done`.

**Cause.** The [first fix for the sites' disagreement](promise-cancel-under-clone-with-link-cut.md) had the source take the destination's outcome over its own.

**Fix.** A job keeps its first outcome again, and the destination follows the source. If clones need the rest, it notes the
ending, brings the data, and then ends that way. Before it commits a copy it asks whether the source has given up, since on a
fast link the last data outruns the source's next letter.

**What lost.** Refusing the cancel, or leaving it pending, while the link is cut: the manual promises that it works, and with the destination lost the job
could never end. Concluding at the destination at once: `job wait` would return while clones still depend on the link.

**Test.** `cases/moves/wrong-cancel-undone.py`, and `a_cancelled_copy_stays_cancelled_though_it_got_through`.

**Cost.** One more round trip at the end of each copy, or 3 s if the source has just gone silent. A copy that finished before the
destination could be told took [another fix](wrong-copy-is-done-there-and-cancelled-here.md).
