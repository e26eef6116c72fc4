# Kernels before the boot set

## The problem

A guest that boots a kernel directly cannot start without it and its initrd, 30 MB for Debian, so a first move does not stop
its guests until both have arrived. They were fetched beside the boot sets, and arrived last: after 6.1 s at 100 Mbit/s, when the boot
set's forecast had allowed the stop after 0.8 to 2.5 s. The link then had nothing to do while the guests shut down.

No benchmark showed it. Replayed boots use `--disks-only`, which fetches no kernel. [Real guests](real-guests-0.5.0.md) did.

## Options

`kernels-first/variants.patch` applies to `e29cf53`, and `KERNELS` picks one.

| `KERNELS` | What it does |
|---|---|
| `whole` | As before. Each file is one request, beside the boot sets |
| `parts` | Each file is asked for in parts of 16 chunks, so that every link node puts some of it first |
| `before` | Staging waits for the kernels. Hosts start to fill their caches at once |
| `alone` | Staging and the hosts both wait for the kernels. **Chosen** |
| `no-wait` | As `parts`, but the guests stop at once, and the launch waits for the kernels |

## With no shutdown

`kernels-first/launch.sh` moves four Debian guests to an empty site over 80 ms. Their boots at the source are replayed, so they stop
instantly, which is the worst case for downtime. The variants took turns on ten cores of a 32-core AMD EPYC VM, whose load was 24 to 53.
The chosen row is `8528f7d` itself. Cells are seconds from the request to the launch / from the stop to the launch.

| | 100 Mbit/s, three runs | 1 Gbit/s, three runs | 20 Mbit/s, one run |
|---|---|---|---|
| `whole` | 6.5, 6.6, 6.4 / 0.2 | 2.1, 2.2, 2.0 / 0.2 to 0.3 | 28.4 / 0.2 |
| `parts` | 6.4, 6.4, 6.3 / 0.2 to 0.3 | | |
| `before` | 4.5, 4.3, 4.5 / 0.3 | 2.2, 2.2, 2.1 / 0.3 to 0.4 | |
| **Chosen** | 4.0, 4.1, 3.9 / 0.2 | 2.5, 2.5, 2.3 / 0.4 to 0.5 | 23.9 / 0.3 |
| `no-wait` | 6.3, 6.3, 6.4 / 6.1 to 6.2 | | 27.9 / 27.7 |

At 100 Mbit/s the launch now comes with 40 MB sent, where it was 72. The other 32 MB, which is 2.6 s of the link, cross during a real
guest's shutdown, or while its kernel starts.

## With real guests

`bench/real-boots.sh` with the base missing, at 100 Mbit/s, taking turns. [Real guests](real-guests-0.5.0.md) has the method. A compiler shared
the cores in the runs marked \*.

| Seconds | To the stop | From the stop to the launch | To the launch | Longest disk wait |
|---|---|---|---|---|
| `whole` | 6.0, 6.3 \*, 6.4 \*, 5.3 | 8.8, 9.5, 7.1, 8.5 | 14.8, 15.8, 13.5, 13.8 | 0.18, 0.28, 0.41, 0.12 |
| **Chosen** | 3.7, 3.8, 3.7 \*, 4.0 \* | 11.1, 6.7, 5.8, 11.0 | 14.8, 10.5, 9.5, 15.0 | 0.20, 0.34, 0.12, 0.30 |
| `parts`, once | 5.6 | 8.8 | 14.4 | 0.14 |

The stop comes about 2.4 s sooner, and the boots wait no longer for their disks. The downtime is nearly all the emulated shutdown, which
varies by more than that gain: the mean is 8.5 s before and 8.7 s after. So the runs with no shutdown are the better measure of it.

### The manual's runs

Of the five runs in [Real guests](real-guests-0.5.0.md), three are of `8528f7d`, at a load average of 14 to 49, and
during two of those a compiler shared the ten cores. Two are of `883b6a8`, at 32 to 166.

## Choice

- **`parts` gained nothing**, though it was the favourite. The guess was that a link node already puts a kernel first, and that the
  kernel only lacked the other nodes' shares of the link. Spread over all of them it still arrived last. Why was not found.
- **`no-wait`** puts the whole boot set into the downtime, without bound on a slow link. It wins only where the shutdown is longer than that.
- **`before`** is 0.3 s better at 1 Gbit/s and 0.5 s worse at 100 Mbit/s. It does not settle the order, because hosts fetch boot
  sets themselves when nothing is staging. With six VMs at 6 Mbit/s, a kernel of 4.2 MB reached its host after 8.6 and 10.5 MB had crossed.
  With `whole` that was 13.6 and 14.3 MB, with `parts` 9.4 to 12.1, and with `alone` 4.3. That is now the test `move_kernels`.

The chosen order costs 0.3 s at 1 Gbit/s, because staging's first round trips, for the profile and the map, no longer overlap the kernel.
The guess beforehand was a gain of 3.5 s at 100 Mbit/s, and it is 2.5.
