# Guests: nothing landed

## Identity: written, not landed
`uuid` in the flock file, a generation id in `VmSpec`, two hook variables, docs/identity.md, journal/guest-identity.md and the case `promise-guest-keeps-its-identity`.
The case found that a guest with a UUID could not move live (zeros in the multifd greeting). The last commit mends that. Rerun: cases: 2 passed, 0 failed, 0 skipped.
Before that commit, 347 of 349 tests of flockshift, flock, image and host passed (cuts and models left out). The two failures were the stale openapi.json and "settings" in an audit entry.
Tried once by hand: a guest that 0dc5629e started ran through a restart of all nodes on the new build, and then moved live without booting.
Left: that as a test, from 0.7.0; clippy on the workspace; the crates' tests after the last fix; docs/formats.md, a link to the page, the changelog. The case reads the generation id from QEMU's command line, not in the guest. The packaged libvirt hooks use neither value.

## Designs only: no code
- **Port filter.** A `clsact` ingress filter (classic BPF) on each tap, set before QEMU gets it; it goes with the device. The agent tries itself, and otherwise runs a small packaged helper with `CAP_NET_ADMIN` that takes the tap's descriptor. With neither, the boot and `move --dry-run` are refused. The host reads the exemption (`network grant --any-address`, project `default`) in `host/grant.rs`. A relay process would lose offloads, and nftables chains bind by a name that is reused.
- **`--restart-after`.** A field of `project::Settings`. A pure rule over members and their times of silence enqueues the ordinary launch job for that host's VMs, which fences already. Open: a killed agent counts as down while its guests live, and only the host knows which guests had powered off. `status` already names a down host's flocks (`setbacks.rs`; read, not tried).
- **`site rehearse`.** Not begun. It needs the plan mechanism.
