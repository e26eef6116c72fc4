# A drain runs a VM that a failed launch left waiting

**Open.** Found by a tester, a model. One VM fails a launch while `db` is put off. `web`, which comes after `db`, is left `starting` with no error. A drain then runs it ahead of `db`.

**Cause.** `start_in` returns at the first step's error, so `web` has a QEMU but is never put off. The drain takes it for a running guest, and the new host does not learn that it had not begun.

**Tried.** Nothing was built, for lack of time. The draining host could put off each unbegun guest when the job asks which are put off. But the job asks only a host that reports one, since hosts of 0.6.0 lack the call, so that would miss a `web` on another host than `db`.

**Test.** The case of this name.
