# Network cards: who opens the tap, and who may name what

## A guest with a card could not start under the packaged service

It had been suspected from reading: QEMU's `-sandbox on` loads a seccomp filter, which sets `no_new_privs`, and QEMU then
runs its bridge helper, whose file capability is ignored. No test had a real bridge, and the system test's guests had no card.

`scripts/check-bridge.sh` confirms it. It makes real bridges in a network namespace, runs both sites as `nobody`, and gives the
helper `cap_net_admin`. Release 0.5.0 ends with `-netdev bridge,id=net0,br=east0: bridge helper failed`.

| Option | Verdict |
|---|---|
| Drop the sandbox for guests with cards | Those are the guests most exposed. Not built |
| `AmbientCapabilities=CAP_NET_ADMIN`, and the agent makes taps | Every node, API included, could reconfigure the host's network, and QEMU would inherit the right unless it were dropped between fork and exec. Not built |
| Send the tap over QMP after the start | A card added so is hot-plugged, which the root bus of q35 refuses. Not built |
| **The agent runs the helper, and QEMU inherits the descriptor** | As libvirt does for sessions without root. `bridge.conf` stays the host's last word, and the sandbox stays |

The check before a move used to look only for the bridge's name. Debian ships the helper with no capability and no `bridge.conf`,
so that passed on a host where nothing could start. Now the host opens one tap on each bridge and closes it, and `--dry-run` asks too.

The script also found that `--project` broke `move`, `job wait` and `show` for a site-wide credential: those routes refused it as an
unknown parameter. Every test of projects had used a project's own credential, which needs no such parameter.

## Who may name a bridge

A flock file could name any bridge, the management network's included, and any MAC address.

The first idea was two kinds of card, `network` and `bridge`, with only site-wide credentials importing the second. That trusts
the import. But a flock also arrives from a paired site, whose admin has no say over this site's bridges, and a site of release 0.5.0
would drop the field that tells the kinds apart. So a card holds one name, in the old field, and each site judges it when it assigns
the VM to a host. The check at import only makes the refusal earlier. Hosts are told of bridges alone, so their protocol is unchanged.

Project `default` may name bridges directly. That keeps a site with one customer, and its stored flocks, free of any set-up.
Other projects' stored flocks need one `network set` and one `network grant` for the name that they carry.

| For MAC addresses | Verdict |
|---|---|
| The first project to launch an address owns it | Needs a record for each card and a rule for freeing it. A project could squat on the router's address or a neighbour's next one |
| The site makes addresses up | Imported guests tie their configuration and licences to theirs |
| **A prefix in each grant, and no two overlap on a bridge** | No state beyond the grant. With no prefix a network is one project's alone |

Left open: a guest can send from another address than its card's. A locked bridge port with a static entry would stop that, but
needs `CAP_NET_ADMIN` in a helper of our own.
