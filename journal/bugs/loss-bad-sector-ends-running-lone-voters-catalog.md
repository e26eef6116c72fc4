# A bad sector ended a running lone voter's catalog

Suspected by a model from [the fix for flipped bits](loss-flip-in-spent-log-entry-ends-lone-voters-catalog.md), and shown by another. The voter stopped at a read error, set its file aside at the next start, and stayed empty.

**Cause.** It wrote its file again from memory only for wrong bytes, though memory was the only good copy here too.

**Fix.** It does so after any failed read. A failed write or sync is [still mended at the next start](loss-catalog-restart-after-failed-sync-trusts-page-cache.md).

**Test.** The case of this name.

**Cost.** A passing read error rewrites the file as well. A bad sector that a lone voter first meets at a start still takes a backup, since no other copy exists by then.
