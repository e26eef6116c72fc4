# A network revoked during a move left the guest at neither site

Found by the tester "access", a model. The destination revoked a network while memory crossed. The move handed over, and
then could not launch.

**Cause.** The grants were checked when the move began, and next after the hand-over.

**Fix.** A change of network makes every move that the site expects check again, which fails it while its guests run.
The transaction that takes the flock checks too, and a refusal there resumes the guests at the source. After it, a
paused guest is never refused.

**Test.** `cases/tenants/promise-move-loses-guest-to-network-revoked-meanwhile.py`.

**Cost.** A change of network restarts the walks of the moves that are expected. Not measured.
