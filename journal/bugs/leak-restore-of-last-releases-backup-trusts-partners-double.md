# A restore of 0.8.0's backup trusted a partner's double

A tester (a model) found it while trying to break [enrolled keys](../enrolled-keys.md).

**How it showed.** A site that was made from a stolen backup could send it a flock.

**Cause.** Such a backup lists no keys of the partner, so any counted until the partner next told its own.

**Fix.** A site with no list first asks the partner's link nodes for it. If none answers, any key still counts.

**Test.** The case of this name.
