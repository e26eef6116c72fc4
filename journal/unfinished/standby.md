# standby
Nothing is on main, and the gate item is open. The work is on branch `standby`; its design is in journal/standby.md.

**Written:** `Priority` on flocks and jobs, `--priority` on `protect` and `move` (stored, carried and shown; it orders
nothing yet). `Flock::save` restates a versioned bulletin (running, stopped VMs, mode, priority), which notices, jobs'
letters and the copy's check carry. `Flock::manner()`, `Flock::before_promotion`. `ls` and `show` say it, and `ls` gives
each copy's age. Notices go 64 at a time. One new test in cluster/protect.rs.

**Left:** readiness; priorities in queues and on the link; schedules with no standby; a guest that powers itself off
counts as running; failing schedules against `status` were read, not tried; simulation and killed-node tests;
docs/formats.md, the manual, commands.md, openapi.json and the changelog. Nothing was measured.

**Tests:** flock's unit tests and the cluster's protect, move, flock, CLI and fixture tests:     Summary [ 234.783s] 123 tests run: 121 passed, 2 failed, 176 skipped. Two known failures: the references are not regenerated, and the new test indexed an empty list. After that fix:
     Summary [   6.689s] 1 test run: 1 passed, 298 skipped
