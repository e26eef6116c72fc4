# A damaged journal entry cost the flushed writes after it, and a damaged header a whole copy

**Found by** a model that looked for the rest of [this kind](loss-one-damaged-journal-entry-costs-all-earlier-flushed-writes.md). Release 0.9.0 kept 0 of 19 sound writes in this case.

**Cause.** Nothing read past a bad entry, and a start deleted any file whose header did not parse.

**Fix.** `restore` keeps the later writes as `salvaged-past-damage-…`, and recovery reads a copy without its header. [The journal](../journal-damage.md) has the options.

**Test.** The case of this name, and the property `damage_costs_only_the_entries_that_it_touches_in_every_copy`.
