# Guests: designs with no code

- **Port filter.** A `clsact` ingress filter (classic BPF) on each tap, set before QEMU gets it; it goes with the device. The agent tries itself, and otherwise runs a small packaged helper with `CAP_NET_ADMIN` that takes the tap's descriptor. With neither, the boot and `move --dry-run` are refused. The host reads the exemption (`network grant --any-address`, project `default`) in `host/grant.rs`. A relay process would lose offloads, and nftables chains bind by a name that is reused.
- **`--restart-after`.** A field of `project::Settings`. A pure rule over members and their times of silence enqueues the ordinary launch job for that host's VMs, which fences already. Open: a killed agent counts as down while its guests live, and only the host knows which guests had powered off. `status` already names a down host's flocks (`setbacks.rs`; read, not tried).
- **`site rehearse`.** Not begun. It needs the plan mechanism.
