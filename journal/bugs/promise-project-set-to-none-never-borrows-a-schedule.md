# A project that once had `--protect none` never borrowed a schedule again

Found by a tester (a model), by reading, and then shown on two sites.

**Promise.** K3: after a failover or an evacuation, a project with no choice at the new home borrows the old home's schedule, for new flocks too (protection.md, "A whole project"). `--protect none` "takes either choice back", says its help.

**How it showed.** West's project had a schedule, which `--protect none` took back, so `project ls` shows no setting. East is evacuated to west. A flock that is then made at west gets no schedule. Every run showed it. At a west that never had a setting, it inherits east's.

**Cause.** `none` stores `ProjectChoice::Lifted` with `is_borrowed: false`, and that record stays for good. `spread` in `crates/flock/src/protect/inheritance.rs` borrows only if there is no record, or a borrowed one.

**Where else to look.** `end_with` writes the same record when the standby is unpaired, also over a schedule that was only borrowed. So a site that has been through one disaster, and gave the lost site up, never borrows in the next.

**A fix to try.** Let a `Lifted` record borrow from flocks that arrive after it was written. Deleting it at once would undo a `none` that was given to end a borrowed schedule, so delete it when no displaced flock of the project is left.
