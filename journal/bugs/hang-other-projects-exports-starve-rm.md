# Another project's exports starved `rm`

A tester (a model) found it through the API.

**How it showed.** `rm` failed after 60 s, and advised `site recover`.

**Cause.** Its transaction listed every lease of the site, so each new one started it over.

**Fix.** It finds its flock's leases first, and reads only those in the transaction.

**Cost.** An export that begins during the `rm` can outlast it, as one of a deleted snapshot does.

**Test.** The case of this name.
