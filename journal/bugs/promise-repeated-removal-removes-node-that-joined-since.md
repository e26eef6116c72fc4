# The repeat of a removal removed a node that had joined since

**Found by** a tester (a model) of request ids.

**How it showed.** `node remove --force` was cut off after its commit. A new machine joined under that name, and the repeat removed it.

**Cause.** A repeat finishes a request unless its subject has changed since, but only the API's own routes recorded such changes.

**Fix.** The record moved to `flock::Subject`. An enrolment writes it, and so does the end of a pairing, whichever site asked for that.

**Test.** The case of this name, and `an_unpairing_by_the_partner_overtakes_a_request_that_was_cut_off`.

**Cost.** None measured.
