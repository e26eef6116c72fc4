# A change gave up on a slow stop

Found by the tester `clients`, a model. `disk resize` failed after 30 s while another VM was shutting down. Over HTTP it
did not wait at all.

**Cause.** An edit answered "unavailable" while a job had the flock, and only the client's retries waited.

**Fix.** The site waits for the job, for changes and for imports that add to a flock. It gives up only if the job has
stalled.

**Test.** The case of this name.

**Cost.** None.
