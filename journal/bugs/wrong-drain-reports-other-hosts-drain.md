# `drain --wait` went by other hosts' drains

Suspected by a model that read the code. The command waited for every drain in the site, and would report any one's loss as its own.

**Cause.** A job did not say which host it was draining.

**Fix.** It does, as `host`, and the command looks only at its own.

**Test.** `cases/guests/wrong-drain-reports-other-hosts-drain.py`.

**Cost.** An optional field in the API. Against a link node of 0.6.0 the command behaves as before.
