# The time of a build

Any edit of `flock` cost 695 processor seconds, and two thirds of a release build was a chain of three crates. The aims were half the release build, and a rebuild in a minute.

## Where the time went

`rustc -Ztime-passes`, unoptimised, on a machine at a load of 50:

| Crate | Total, s | Proving that futures are `Send`, and other type checks | Borrow checks | Collecting instances |
|---|--:|--:|--:|--:|
| `flock` | 114 | 30 | 17 | 36 |
| `api` | 93 | 11 | 8 | 62 |

An `async fn` is compiled in the crate that awaits it, so `api` compiled most of `flock` again. All of this runs on one core.

## What changed

| Change | Aimed at |
|---|---|
| `#[rpc::boxed]` on about 170 functions that other crates call | `api` |
| One retry loop for all catalog transactions, and bodies behind `dyn` | Instances in `flock` |
| The binary holds only the allocator | The last step, which waited for all code |
| A `model` crate | Testing rules without `flock` |

`rm -rf target; cargo build --release --bin flockshift`, in turn on an otherwise idle 32-core AMD EPYC VM:

| | 0.9.0 | b422ecc6 |
|---|--:|--:|
| Seconds | 378, 297, 283 | 301, 245, 250 |
| Processor seconds | 3,484, 2,815, 2,875 | 2,591, 2,377, 2,536 |
| `api`, seconds | 132, 102, 93 | 38, 38, 35 |
| `flock`, seconds | 166, 120, 119 | 126, 107, 101 |
| Of those, its front end | 62, 38, 40 | 81, 62, 56 |
| From the end of `flock`'s front end to the finish | 178, 143, 137 | 69, 72, 71 |
| The binary, MB | 108 | 90 |

The median is 0.84 times that of 0.9.0, so **the aim of a half is missed.** The changes were timed only together. The rows for crates are the nearest thing to each one's gain.

**A wrong guess.** Boxing was expected to shorten `flock`'s front end too. It grew by 20 s, since `flock` now generates the code that `api` used to.

## What stands in the way

The build is a chain of front ends, each on one core: 45 s of dependencies, then `catalog`, `site`, `link`, `disk`, `host`, `model` and `flock`, which ends at about 175 s. More cores do nothing.
Two things would shorten it: `model` need not depend on `host` and `link`, and `flock`'s folders could be crates that compile side by side, once their imports run one way.

## The developers' profile

`--profile quick` is incremental, and optimises the five upper crates at level 1. At level 0 their futures overflowed a thread's stack, and cases with time limits failed. It unwinds, so that tests share its libraries.
Nine developers building on one machine, with up to half its time stolen, waited 10 minutes and more after any change in `catalog` or `rpc`. The profile does nothing for that.
