# `restore --before` repeated its answer for another time

A tester (a model) of plans and protection showed it. It was a known issue.

**How it showed.** A second restore under one request id, with an earlier time, succeeded and left the first one's snapshot.

**Cause.** The time was left out of the receipt, so that `--before 2h` could be repeated though it names a later instant each time. Plans did the same with `at` and `by`.

**Fix.** The command line sends the words as well, in `typed_times`. Those stand for the times in the receipt, and without them the times count. Sending only
a length, as `lock` does, lost: `22:00` is no length, and the server's clock would have replaced the operator's.

**Tests.** The case of this name, `promise-restore-before-cannot-be-repeated`, and `a_plans_id_covers_its_times_and_project_as_they_were_typed`.

**Cost.** A program that works a time out again for each attempt must send `typed_times`.
