# A restored former home took a flock from a site that it had unpaired

A tester (a model) found it. Both sites then wrote for good, with the link up.

**Cause.** `promote --force` checked only the home that the record named, which after the restore was this site itself.

**Fix.** At a site that has ever been restored, it is refused while any former partner is neither paired nor given up.

**Cost.** One more command at such a site, which the refusal prints.

**Test.** The case of this name.
