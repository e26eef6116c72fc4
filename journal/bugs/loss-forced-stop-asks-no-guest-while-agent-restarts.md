# A forced stop with a timeout asked no guest whose agent was restarting

**Found by** a tester (a model) of clients and connectors.

**How it showed.** `stop --force --timeout 60s` returned at once during a restart of one second, and the guest's cached file was lost.

**Cause.** `Hosts::ask_in_order` waited only for hosts that were up when it began.

**Fix.** It waits for every host that is still a member of the site. A host that returns reads the want from the catalog, and asks its guests.

**Test.** `cases/guests/loss-forced-stop-asks-no-guest-while-agent-restarts.py`.

**Cost.** With a host that is dead, `stop` and `move` with `--force --timeout` take the timeout. `--force` alone is as quick as before.
