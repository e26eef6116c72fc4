# An evacuation was done while 0.8.0's holes needed the site

A tester (a model) found it by upgrading from 0.8.0 with work in flight.

**How it showed.** The site was switched off, and the other lacked 16 MB.

**Cause.** The wait went by needs alone, and a job that ended under 0.8.0 has none.

**Fix.** It also asks each partner that answers whether it is still filling such holes.

**Test.** The case of this name.
