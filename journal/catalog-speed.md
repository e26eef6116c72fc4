# What a transaction costs the catalog

## The roofline

By estimate, reading and writing one record of 600 bytes needs two calls at the leader, of about 15 µs each. Each of five voters must decode it,
look it up twice and copy it to the log and to a checkpoint, for about 8 µs. That is **70 µs** in all, with syncs shared. It took about 460.

## Each change's own gain

Microseconds of all five voters' processor time in `busy 130000 2 peak large restart`, in memory, on an overloaded machine. The seven variants ran side by side,
three times. [The patch](catalog-speed/switches.patch) has the switches. All but one of these runs had the larger cache.

| Variant | A transaction | A read | Verdict |
|---|---|---|---|
| All changes | 365, 301, 287 | 22, 20, 19 | |
| An entry for each transaction | 590, 579, 383 | 22, 18, 20 | Shared entries **chosen** |
| A copy of every row at each checkpoint | 530, 438, 331 | 22, 20, 20 | No copy **chosen** |
| A round of heartbeats for each read | 327, 352, 299 | 30, 27, 28 | Shared rounds **chosen** |
| A page cache of 4 MiB instead of 32 | 314, 299, 268 | 22, 19, 21 | I expected a checkpoint's spilled pages to matter. It stays at 4 |
| A checkpoint each 50,000 transactions instead of 2,000 | 220, 162, 187 | 23, 21, 20 | Mostly puts the work off past the run's end, and commits would wait behind it |

Transactions of 300 records cost 20 to 39 ms in every variant.
Packing rows on six threads starts a voter of 500,000 records in 2.5, 2.5 and 2.6 s, against 3.3, 4.1 and 4.3. At that size the next write came 0.09 to 0.16 s after the leader's end.

## Old and new

`busy 130000 8 large`, in turn, on the overloaded machine's disk.

| | Before | After |
|---|---|---|
| Transactions a second | 3,506, 3,095, 3,234 | 4,186, 4,529, 5,193 |
| Each, µs | 560, 562, 534 | 304, 305, 273 |
| One of 300 records, ms | 31, 27, 26 | 21, 16, 14 |

A comparison on a quiet machine was spoilt: I ran the flood beside the new code alone, on the same disk. There the old code made 7,600 to 9,000 a second and the new 4,600 to 6,600,
and one caller 390 to 460 against 170 to 190. It should be repeated. Reads were 98,000 to 121,000 a second against 145,000 to 154,000.

## What is left

It is four times the roofline. About a third is the checkpoint, which rewrites a page of the tree for nearly every changed row, in the log's own file.
Appending the changed rows and merging them a range at a time would remove most of that. It was not built.

Each watch is still a long poll of its own. 30,000 idle ones cost the voters 0.07 cores, so they were not merged.
