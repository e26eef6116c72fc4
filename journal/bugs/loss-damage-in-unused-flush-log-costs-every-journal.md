# Damage in an unused part of the flush log cost every journal

Found by a tester (a model) of storage and live disks. After a clean stop, two zeroed pages that held no write made every open disk unattachable.

**Cause.** The ring did not say where it ended. A damaged stretch as long as a record might have held any segment's flush, of any length.

**Fix.** Each commit writes [a summary](../flush-log-summary.md), which has the cost. A clean stop syncs the segments and marks the log as spent.

**Test.** [The case](../../cases/disks/loss-damage-in-unused-flush-log-costs-every-journal.py). In Rust, `damage_after_the_last_record_costs_nothing` and `only_a_node_that_was_closed_can_do_without_its_log`.
