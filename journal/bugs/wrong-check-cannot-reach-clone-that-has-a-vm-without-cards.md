# A rehearsal's check reached no guest if the clone had a VM without cards

Found by a tester (a model), by reading, and then shown with Linux guests.

**Promise.** V6 and V2: the check's network is the clone's, and a flock fails only for a real cause (rehearsal.md, "Checks").

**How it showed.** A flock has a web guest and a VM with no network card. Its clone goes to two hosts, with the VM without a card on the first by name.
The web guest is `ready` on port 80, yet the check gets "No route to host", and the sound flock is reported `failed`. It showed whenever the VMs were placed so.
With the hosts the other way round, or a card on both VMs, it passes. Placement follows the hosts' measured speeds, so the same rehearsal passes one day and fails the next.
A check that expects a port to be closed would pass wrongly.

**Cause.** `Rehearsals::exchange` (`crates/flock/src/rehearsal/mod.rs`) sends the check's frames to `double.hosts[0]`, the first of all the clone's hosts.
A host has a switch for a clone only while it has a VM with cards (`plug_in`, `crates/host/src/agent/private_network.rs`), and otherwise drops the frames without a word.

**Where else to look.** Nothing else uses `hosts[0]`. `Wiring::read` also forwards broadcasts to hosts with no cards, which only wastes calls.

**A fix to try.** Have `plug_in` join the wiring for every VM of a clone, cards or not. Or order `Double::hosts` in `Sketch::cast` so that a host with a card comes first.
