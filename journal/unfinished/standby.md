# standby
Nothing is on main, and the gate item is open. The work is on branch `standby`; its design is in journal/standby.md.

**Written:** `Priority` on flocks and jobs, `--priority` on `protect` and `move` (stored, carried and shown; it orders
nothing yet). `Flock::save` restates a versioned bulletin (running, stopped VMs, mode, priority), which notices, jobs'
letters and the copy's check carry. `Flock::manner()`, `Flock::before_promotion`. `ls` and `show` say it, and `ls` gives
each copy's age. Notices go 64 at a time. One new test in cluster/protect.rs.

**Left:** readiness; priorities in queues and on the link; schedules with no standby; a guest that powers itself off
counts as running; failing schedules against `status` were read, not tried; simulation and killed-node tests;
docs/formats.md, the manual, commands.md, openapi.json and the changelog. Nothing was measured.

**Tests:**
        FAIL [   0.164s] (  5/123) flockshift::cluster cli_commands::the_checked_in_references_are_up_to_date
        FAIL [   1.171s] ( 29/123) flockshift::cluster protect::a_standby_hears_how_its_flock_runs_with_no_new_copy
        protect::a_standby_hears_how_its_flock_runs_with_no_new_copy
       4: cluster::protect::a_standby_hears_how_its_flock_runs_with_no_new_copy::{closure#0}::{closure#0}::{closure#0}::<i16>
       5: cluster::protect::a_standby_hears_how_its_flock_runs_with_no_new_copy::{closure#0}
      13: cluster::protect::a_standby_hears_how_its_flock_runs_with_no_new_copy
      14: <cluster::protect::a_standby_hears_how_its_flock_runs_with_no_new_copy::{closure#0} as core::ops::function::FnOnce<()>>::call_once
    test cli_commands::the_checked_in_references_are_up_to_date ... FAILED
    test protect::a_standby_hears_how_its_flock_runs_with_no_new_copy ... FAILED
    test result: FAILED. 0 passed; 1 failed; 0 ignored; 0 measured; 181 filtered out; finished in 0.15s
    test result: FAILED. 0 passed; 1 failed; 0 ignored; 0 measured; 181 filtered out; finished in 1.16s
    thread 'protect::a_standby_hears_how_its_flock_runs_with_no_new_copy' (6579) panicked at /root/.cargo/registry/src/index.crates.io-1949cf8c6b5b557f/serde_json-1.0.158/src/value/index.rs:72:21:
