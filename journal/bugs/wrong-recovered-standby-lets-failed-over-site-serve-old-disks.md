# A recovered standby lets the site that it failed over serve old disks

Found by a tester (a model).

**The promise.** A site that has been down serves no flock that a partner has taken (F7). The exception in limits.md is for a standby that no longer knows of its failover, and this one does.

**How it showed.** East is lost. West fails it over, and confirms a write. West then loses two voters of three, and `site recover` goes on from a log
that has the failover. Its `confirm` job waits for east. East returns and asks, and west answers that it has taken nothing. East serves the disk
as it was before the loss, confirms writes to it, and has no problem in `status`. That lasts until west's own letter arrives, and those writes then end up in `fenced-…`.
It showed in 3 of 4 runs with the link whole, and in 3 of 3 with a firewall that drops calls to east's WAN port, where it goes on for as long as that stays.
Without the recovery, east never serves the flock.

**The cause.** `known()` in `flock/src/homes/terms.rs` leaves out each flock that is live and `unconfirmed`, both for asking and for answering `Compare`.
So the answer does not list it, and `ask_partners` (`comeback.rs`) takes that for "not taken". `require_recovered` waits only for west's nodes, and not for its `confirm` jobs.
Those cannot end while east is down, so after a restore of the new home this state lasts until east returns.

**Where else to look.** `site restore` of a backup from after the failover does the same. So should a restored third site, and the comparison after `site pair`.
If west's operator gives up waiting and runs `promote --force` while east can only call out, both run the flock.

**Fix.** A restored site gives a returning one no answer while it has an unconfirmed flock under a later term than the caller's. Its `confirm` job's letter ends that.

**Test.** The case of this name.
