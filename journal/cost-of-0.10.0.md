# What the fixes of 0.10.0 cost

This release has many safety fixes and boxed futures, and should be no slower than the last. A first move is not. **A repeat move completes about 0.2 s later,** and an estate's differences are within the noise.

## Method

Builds of 01c122ec (0.9.0) and fa452b61 (0.10.0), by `cargo build --locked --release --bin flockshift`, took three turns each with no warm-up.
The machine was a 32-core AMD EPYC VM with 128 GiB that ran nothing else, with the data on ext4. Each run was this, followed by lines that print the figures:

```text
F=$PWD/target/release/flockshift; S=$((RANDOM*32768+RANDOM)); W=$(mktemp -d); mkdir $W/t; ulimit -n $(ulimit -Hn)
read -ra C < <(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)))'); H=$((${#C[@]}/2)); i=0
for c in base-missing repeat; do o=${C[*]:i*H:H}; i=1
(timeout -k 2 125 taskset -c ${o// /,} $F bench --json --together $W/t --case $c --seed $S >$W/$c.json 2>$W/$c.log; echo $? >$W/$c.rc) & done; wait; M=$SECONDS
timeout -k 2 $((178-M)) $F bench estate --flocks 200 --vms 3 --hosts 4 --writes 400 --body 8KiB --every 5s --one-command --seed $S protect evacuate copied failover return evacuate check >$W/e 2>&1; R=$?
```

The moves are the cases `base-missing` and `repeat` of `bench/moves.sh`, side by side on 16 cores each. Every run drew its own seed, so the runs are not pairs:
137080019, 329127384 and 160004455 for 0.9.0, and 310197614, 84587446 and 684963413 for 0.10.0.

| Each run, in order | 0.9.0 | 0.10.0 | Ratio of medians |
|---|---|---|--:|
| Wall time, s | 143, 173, 150 | 149, 155, 151 | 1.01 |
| Processor time, s | 1557, 1832, 1672 | 1564, 1637, 1647 | 0.98 |
| The VM's processors waited for its host, s | 88, 890, 301 | 186, 192, 118 | 0.62 |

The VM's host was busy, above all in the second run of 0.9.0. That run counts in the medians, and widens the ranges of 0.9.0, which favours 0.10.0.

## Moves

| Each run, in order | 0.9.0 | 0.10.0 | Ratio of medians |
|---|---|---|--:|
| First move: running, s | 5.37, 5.31, 5.23 | 5.44, 5.31, 4.93 | 1.00 |
| Downtime, s | 2.92, 2.92, 2.66 | 3.12, 2.81, 2.91 | 1.00 |
| Complete, s | 46.15, 45.48, 44.79 | 45.05, 45.61, 45.04 | 0.99 |
| MB on the link | 558.42, 549.17, 544.70 | 547.11, 552.54, 540.92 | 1.00 |
| The minimum, MB | 533.47, 525.83, 520.47 | 521.51, 527.78, 516.31 | 0.99 |
| Fill, % | 96, 96, 97 | 97, 96, 96 | 1.00 |
| Largest node, MB | 353, 345, 332 | 348, 361, 350 | 1.01 |
| Largest host, MB | 199, 184, 202 | 189, 194, 188 | 0.95 |
| Repeat move: running, s | 1.02, 1.23, 0.97 | 0.96, 1.21, 1.26 | 1.19 |
| Downtime, s | 0.53, 0.79, 0.56 | 0.46, 0.65, 0.74 | 1.16 |
| Complete, s | 4.96, 4.90, 4.87 | 5.17, 5.07, 5.00 | 1.03 |
| MB on the link | 48.18, 48.17, 47.29 | 50.87, 47.98, 49.60 | 1.03 |
| The minimum, MB | 62.00, 61.45, 61.35 | 63.79, 61.54, 63.14 | 1.03 |
| Fill, % | 77, 78, 77 | 78, 75, 79 | 1.01 |
| Largest node, MB | 423, 375, 412 | 439, 427, 366 | 1.04 |
| Largest host, MB | 367, 357, 374 | 370, 373, 388 | 1.02 |

## An estate of 200 flocks

The mean flock has about three VMs, and all guests together are asked for 400 flushed writes a second. The failback is the second `evacuate`.

| Each run, in order | 0.9.0 | 0.10.0 | Ratio of medians |
|---|---|---|--:|
| Protection: first copies, s | 4.61, 6.72, 5.26 | 4.70, 5.21, 4.77 | 0.91 |
| Writes' p99, ms | 18, 54, 24 | 15, 18, 17 | 0.71 |
| Slowest write, ms | 32, 90, 37 | 30, 60, 32 | 0.86 |
| Processor time of hosts, s | 18.7, 26.1, 20.6 | 19.3, 19.9, 19.6 | 0.95 |
| Of other nodes, s | 202, 208, 215 | 202, 214, 207 | 1.00 |
| Evacuation: all run, s | 10.04, 20.71, 12.78 | 10.59, 11.63, 11.99 | 0.91 |
| Complete, s | 10.59, 21.63, 13.88 | 11.26, 12.17, 12.91 | 0.88 |
| Worst downtime, s | 0.63, 1.62, 0.77 | 0.57, 0.80, 0.68 | 0.88 |
| Writes' p99, ms | 42, 117, 55 | 44, 52, 50 | 0.91 |
| Slowest write, ms | 69, 202, 109 | 122, 100, 80 | 0.92 |
| Processor time of hosts, s | 21.6, 42.6, 29.8 | 24.2, 24.2, 27.0 | 0.81 |
| Of other nodes, s | 179, 295, 216 | 190, 202, 211 | 0.94 |
| Protected again, s | 4.70, 6.63, 4.90 | 4.75, 5.22, 4.76 | 0.97 |
| Writes' p99, ms | 24, 52, 40 | 15, 24, 21 | 0.53 |
| Failover: all run, s | 9.16, 9.96, 9.37 | 9.59, 9.40, 9.66 | 1.02 |
| Complete, s | 9.20, 10.21, 9.46 | 9.65, 9.44, 9.71 | 1.02 |
| Worst downtime, s | 8.82, 9.39, 8.97 | 9.00, 9.04, 9.12 | 1.01 |
| Work lost, s | 5.83, 8.28, 6.58 | 5.41, 5.34, 5.89 | 0.82 |
| Writes' p99, ms | 56, 90, 81 | 99, 55, 63 | 0.78 |
| Slowest write, ms | 96, 120, 94 | 121, 83, 90 | 0.94 |
| Processor time of hosts, s | 3.3, 6.1, 4.5 | 4.8, 4.0, 5.4 | 1.07 |
| Of other nodes, s | 20.4, 31.6, 28.1 | 22.1, 20.8, 22.4 | 0.79 |
| The lost site returns and fences, s | 3.93, 4.96, 3.73 | 3.25, 3.22, 3.77 | 0.83 |
| Writes' p99, ms | 116, 245, 108 | 79, 122, 92 | 0.79 |
| Failback: all run, s | 14.44, 22.40, 16.78 | 20.14, 17.96, 16.71 | 1.07 |
| Complete, s | 15.13, 23.51, 18.11 | 20.85, 18.62, 17.31 | 1.03 |
| Worst downtime, s | 1.02, 1.11, 1.26 | 1.39, 1.42, 1.04 | 1.25 |
| Writes' p99, ms | 44, 92, 83 | 76, 67, 45 | 0.81 |
| Slowest write, ms | 83, 143, 139 | 118, 113, 69 | 0.81 |
| Processor time of hosts, s | 26.2, 41.3, 31.7 | 37.6, 33.3, 32.0 | 1.05 |
| Of other nodes, s | 225, 323, 257 | 280, 253, 254 | 0.99 |
| The closing check: MB read back | 149, 184, 158 | 162, 161, 160 | 1.02 |
| Its time, s | 0.23, 0.36, 0.27 | 0.34, 0.35, 0.24 | 1.26 |
| Writes' p99, ms | 25, 73, 50 | 65, 57, 51 | 1.14 |

## What got worse

- **A repeat move completed later in every run:** after 5.00 to 5.17 s, against 4.87 to 4.96. Two of its seeds had more to send, but the third sent no more and took 5.07 s.
- Its median time to running rose from 1.02 to 1.21 s, and its downtime from 0.56 to 0.65 s. Those ranges overlap.
- The failback's worst downtime rose from 1.11 to 1.39 s, and two runs of three were worse than any of 0.9.0. Its median time until all run rose by 7%, and the failover's by 2%, both within the range of 0.9.0.
- The largest node's median memory rose by 1 to 4%, with ranges that overlap.

No cause was sought, and the fixes were not timed one by one. Three runs on a shared host cannot show a change of a tenth in the estate.

## What was checked

All twelve moves and six estates ended without an error. The moves checked every byte. In the estate every guest checked a few blocks of its base and its last writes at each boot,
and `check` read back the bodies of the writes that had survived the failover or followed it. No evacuation or failback lost a flushed write.

The rest of the estate's sparse disks was not read back. Not timed: guests' disk I/O by itself, links faster than 100 Mbit/s for single moves, live moves, real guests, the loss of a node during a step, and separate machines.

## 1,000 flocks: only 0.9.0 was timed

Its own benchmark was to drive both builds, for an equal load. But it speaks protocol 9, so all three runs of a5068a8c failed at once. A benchmark from 87e78f2e to 8b1d8f82 speaks 10.

`bench estate --flocks 1000 --seed 9 --one-command --urgent-every 30s --every 2m protect evacuate`, on an idle 32-core AMD EPYC VM with the data in memory. Only the boots' reads were checked.

| The evacuation, in 0.9.0 | Three runs |
|---|--:|
| The urgent flocks run, s | 20.5, 21.6, 21.1 |
| The last flock runs, s | 82.5, 83.8, 84.3 |
| Worst downtime, s | 1.82, 1.42, 1.61 |
| Processor seconds | 1,892, 1,879, 1,931 |
| Commits | 177,643, 179,878, 184,377 |

## 300 flocks, on a shared machine

The same command with `--flocks 300`, in release builds. The benchmark of 8b1d8f82 drove a5068a8c. Nothing else ran, but stolen time was not watched.
Two earlier runs of 0.9.0, in turn with these, met a limit of 95 s for the whole command during their evacuation. So it has one run, made last.

| The evacuation | 0.9.0 | a5068a8c |
|---|--:|--:|
| The last flock runs, s | 18.3 | 10.5, 13.1 |
| Commits | 40,973 | 23,593, 23,612 |
| The urgent flocks run, s | 6.4 | 1.6 in the second run |
| Worst downtime, s | 0.85 | 0.96 in the second |
| Writes' p99, ms | 30 | 42 in the second |
| Processor seconds | 377 | 269 in the second |
