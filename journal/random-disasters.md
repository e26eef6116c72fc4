# Finding second writers by simulation

About forty cases show a site that wrongly takes or keeps a flock. Each was found by hand on a running cluster. Seventeen need both three sites and a restore,
which the simulation never combined. It also copied `site restore` by hand, without what the nodes remember, and any forced promotion excused every second writer.

## How much of a node to run

| Option | Verdict |
|---|---|
| Keep the hand-wired nodes, and export `restore` and `remember` from the `node` crate | Not built. A restore needs the node's folder, its key, its admission and the other nodes' memories, which is most of the crate. A change that kept the signatures would still pass the copy by |
| Run the command line and HTTPS over real loopback sockets | Not built. The kernel would decide the order of events, and seeds might not replay |
| Run `node run` whole, and call the API's router without a socket | Chosen |

The seam is about 70 lines. `Endpoint::new` takes the simulated network inside a simulation, as `spawn_blocking` already did. A `Simulator` receives the API's routes, and the routers that a crash must clear.
I expected more trouble, but the first run passed, and replayed. One thing was missed: a node with no link role calls `block_in_place` when every link node is down, which one thread cannot do.

The nine scripted scenarios then moved onto the same nodes, and the hand-wired ones were deleted. `rival_commands` then failed, though no promise was broken: neither of its two seeds had a move that ended `done`.
Of seven runs, on two builds, four had one. So any change to the product could have failed it. I first had every test add up to five seeds until it met its races. The model that checked the change pointed out that a race could then become rare unnoticed. So this test alone runs eight seeds, and needs each race in three.

## What counts as two writers

A write puts its own number in the disk's first block, and its parent is the number that was there. One block then tells which writes a snapshot has.

| Rule | Verdict |
|---|---|
| Two sites have assignments at once | The old rule. It trusts the catalogs, which a restore sets back |
| A site confirms a write that does not descend from another site's last | Dropped on paper. Failovers, promotions after a deletion and take-backs all do that rightly. Excusing them means tracking where a stopped flock is, which is a second copy of the product's rules |
| Another site confirms a write between two that one connection confirmed | Chosen. No hand-over can lie between those two, so it needs no model of the product |

The chosen rule misses an overlap that is shorter than the guests' period of half a second. It also misses a stale home that runs while the true one is stopped, so each run ends by launching everywhere.

A false word excuses one site for one flock, and the sites that it then moves the flock to. It lapses when that site shows a copy. Whether a word is false is decided when the step is carried out, so steps can be dropped or written by hand.
The first version let a failover that took nothing go on excusing its site, which hid a second writer in seed 5.

## Drawing the steps

Steps suit what the sites last showed, and each seed gives each kind of deed a weight of 0 to 3. That alone failed 18 of the first 80 or so seeds on the code of 0.9.0, and in the ones that I read it was always the same fault.
The deep faults need a standby to be away, then a move, then a failover. So each deed now names its dangerous sequels, and two draws in three come from those.

Before the fixes, about 75 seeds gave:

| Fault | Seeds |
|---|---|
| A site that was failed over runs the flock again when it returns | 18, from seed 0. Sorted by their last failover, and not cut down |
| A failover takes a flock from a site that was paired while the standby was down | 1 and 57 |

The first fault ends most runs that fail over at all, and so hides the others. The mutants show those one at a time.

## With a fix taken out

Each is a patch in `crates/simulation/mutants`. The seeds that fail with it pass without it.

| Mutant | First seed that fails |
|---|---|
| `return-unasked` | 0 |
| `unheard-pairing` | 1 |
| `fence-drops-writes` | 1, for lost writes |
| `restored-home` | 5 |
| `forgotten-pairing` | 5 |
| `unpaired-site` | 58 |
| `silent-site` | None of the first 20 or more, when the search was stopped |

These ran on the fixes before their last merge. `run.sh` itself has not been run: the same patches were applied and searched by hand.

## With the fixes

Seeds 0 to 249 ran first, and 248 passed. Seeds 68 and 249 showed the last fault below. On 77d7fae5, seeds 0 to 499 all passed, with 1,047 restores and 799 flocks failed over.
Yet a tester (a model) then found [more second writers](closing-runs.md) in that code within a quarter of an hour.

| In seeds 12 to 99 | Times | Seeds |
|---|--:|--:|
| A flock was failed over | 147 | 60 |
| A restore | 163 | 55 |
| A restore without lost nodes | 10 | 6 |
| A failover was tried with a third site down | 118 | 33 |
| … at a restored site | 48 | 19 |
| … of a flock that three sites hold, after a restore | 62 | 21 |
| … of a flock that had moved on | 13 | 11 |
| … of a flock at a site that the standby is not paired with | 5 | 5 |
| A site that was failed over returned behind a cut | 22 | 17 |
| Writes were found only in a `fenced-…` snapshot | 51 | 26 |
| A false word excused a second writer | 146 writes | 9 |
| A site could not be read at the end, which excuses its writes | 2 | 1 |
| A plain `promote` succeeded | 1 | 1 |

So plain promotions and flocks that have moved on are the thinnest parts, and the first to weight more.

It found two second writers that the fixes had left. In seed 1 of an earlier mix, north goes down, west fails it over with `--even-if-up`, and north is back behind a cut within 7 s. So short a gap does not count as an outage, and north does not ask.
Asking at every start would stop launches after each quick restart during a link cut. So the limits now name it, and the simulation counts it as a false word: the option skips the 8 s that would have shown the site to be lost.

In seed 68 the flock moves from east to west, and the two are unpaired. West goes down, and east takes the flock with `--even-if-up` or `promote --force`. West returns, has no partner to ask, and runs it too.
A plain failover refused this, and [now every failover does](bugs/loss-hasty-failover-takes-flock-of-unpaired-site.md). `promote --force` does not, and the simulation does not excuse that.

## Cost

A seed is about 150 simulated seconds. One of 132 s took 9 s of a busy processor, with `flock`, `api` and `node` unoptimised. Four idle sites take 16 ms for each simulated second, and no function has more than 6%.
So there was nothing cheap to remove, and seeds were made likelier to matter instead.
