# Coding for a link with room

## The problem

The level fell only when the coder took a fifth of the cores, and only after 3.2 GB. A source that waited for its storage nodes therefore coded at level 9, on a link that was 97% empty.
Level 9 takes 16 to 20 processor seconds a GB, level 3 about 5, and level 1 about 1.

A profile showed a second cost. A piece is 4 ms at the pacer's rate, and that rate stays near what has been carried. So a starved source sent pieces of six chunks, and each cost the two sites about 45 calls.

## The design

- **A ladder by bytes.** What crosses while under half of the pieces wait at the gate counts towards level 3, and then towards level 1 and forwarding. The count fades while nine in ten wait.
  A binding cap or a queue on the link counts as waiting, since the gate shows neither. It does not matter who is slow.
- **Larger pieces.** They grow up to eightfold, by the square of the share of the last half second in which the gate was empty.

## Each change alone

Processor seconds at both sites, from single runs side by side at a load of about 250, which doubles them.
The first copy is `bench/copy-cost.sh 10gbit 300MB`. The repeat is `bench/repeat-cost.py --nodes 12 --vms 4 --share 0.15`, for each changed GB.

| | First copy | Its link MB | Repeat | Link bytes a byte |
|---|--:|--:|--:|--:|
| Neither | 95 | 494 | 138 | 0.321 |
| The ladder | 88 | 498 | 126 | 0.325 |
| And larger pieces | 53 | 508 | 123 | 0.328 |

The ladder was expected to save a third of the first copy, and saved 7%. Probably probes that waited for a processor passed for a full link, but that was not checked.

## Not built

| Design | Why |
|---|---|
| A last step that reads no basis | It would take a repeat to about 12 s a GB. But the source finds a guest's moved blocks only in chunks that it opens, so they would all cross again |
| Going by whether the link has ever been full | One late probe sets that for good |
| Fewer link nodes for bulk | A count from the measured rate feeds on itself: too few slow nodes keep the rate low. It needs a controller, and machines with cores of their own to judge it |
