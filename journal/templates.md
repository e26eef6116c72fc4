# Templates, and one MAC address for one VM

## The problem

A model that played an operator could not give a customer a standard image. `launch --as` works only within a project, and a clone has its
original's UUID and MAC addresses. With `--network`, both ran on one bridge with one address, and nothing refused that.

## What a template is

| Option | Verdict |
|---|---|
| A pointer to a snapshot of a shared project | `rm`, `prune`, schedules, moves and unpairing would each have to spare it. Not built |
| A flock of a hidden project | It would show in evacuations, failovers, quotas and `ls --unprotected`. Not built |
| **A description and a pin of its own** | No other command knows of it |

The price is that the survey after a loss, which goes by flocks, does not look at templates. So a template remembers the last loss at which it was
whole, and the first launch after a later one walks its maps. That also covers a restored catalog which lists a template that has since been collected.

A flock from a template does not feed its boot profile back, as a clone does. The profile would show one project what another's guests read.

## The seed disk

- **FAT, not ISO 9660.** Guests have only virtio disks, so the disk is writable in any case.
- **`hadris-fat`, not `fatfs`.** The first draft used `fatfs` 0.3.6. Its `std` feature changes a feature of `byteorder`, and so of all that `postcard` is built from, and `hadris-fat` has the more recent releases. A case checks the result with `blkid`, and Debian's kernel has mounted it.
- **On the bridge.** On the root bus it would move each card up a slot, and a guest names its cards by their slots.
- **Emptied at publishing.** Otherwise a template that was made from a customer's flock would give that customer's user data to everyone.
- The request's receipt has a digest of the user data, since receipts go into the catalog's backups.

## Addresses

| Option | Verdict |
|---|---|
| Read the project's assignments at each launch | A failover of N flocks would read N² records. Not built |
| A record for each assignment | A launch is recorded one commit before its assignments, so two could both pass, and the loser would show as running with no VM. Not built |
| **A claim for each card, written with the flock's record** | One hook at the end of every transaction covers launches, moves, failovers and stops, with no new commit |

The check sits where a VM's networks are looked up, so dry runs and a standby's readiness report it too. A VM that has its claim is never refused, so two that
0.9.0 started with one address can still be drained and restarted.

A first draft drew new addresses with only the claims to guard them. Two `--disks-only` launches make no claims, and could have drawn the same one of 256.
Each draw now writes a record that is keyed by the address's last octet.

Left open: two moves with one address that are handed over in the same moment may both pass, and so may two flocks whose networks are pointed at one bridge while they run.

## Times

`bench/portal.py BINARY 300`, once, with a quick build on 32 cores at a load of 90 to 160. Flocks are launched with `--disks-only`.
Each cell is the median of five commands in ms, with the worst in brackets. The command line alone takes about 100 at that load.

| | 1 VM of 4 MiB | 50 VMs of 512 MiB |
|---|--:|--:|
| `template publish` | 219 (294) | 222 (391) |
| `launch --as`, for comparison | 314 (394) | 508 (555) |
| `launch --template` | 303 (440) | 448 (519) |
| The same with 4 kB of user data | 304 (334) | 485 (626) |
| `show` | 155 (259) | 222 (228) |

300 launches through the API, 16 at once, took 9.3 s. None of these VMs has a card, so the search for a free address was not timed.

`bench/cloud-init.sh` started two Debian 12 guests with cloud-init 22.4 from a template of 2 GiB, whose source had been deleted. The launches took 0.33 and 0.50 s.
Each guest ran its user data, and had its own host name, SMBIOS UUID and SSH host key. The whole run took 119 s under emulation. They had no network card.
