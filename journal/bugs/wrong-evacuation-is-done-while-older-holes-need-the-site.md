# An evacuation was done while 0.8.0's holes needed the site

A tester (a model) found it by upgrading from 0.8.0 with work in flight.

**How it showed.** The site was switched off, and the other lacked 16 MB.

**Cause.** The wait went by needs alone, and a job that ended under 0.8.0 has none.

**Fix.** It also asks each partner that answers whether it is still filling such holes.

**A second cause.** That took one failed probe for "no holes". The case failed once in CI, and then in 11 runs of 16 on a busy machine: for a moment after its start, west refuses east's key.
A partner that is down did the same. Now a silent partner is waited for if a job on record may have left it holes. Other silent partners still hold up no evacuation.

**Test.** The case of this name, which now begins with west down.
