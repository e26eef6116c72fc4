# Several data folders on a node

## Problem

A node took one data folder. For a machine with several disks the manual said to use RAID, or to run a
node on each disk with one rack name. Reading `rack_limits` showed that the second is unsafe. Racks are
a preference that weight overrides: a rack with over 42% of the weight is given two copies of some chunks.
Three machines of 6, 3 and 3 disks would keep two of three copies on the first, and a write confirmed by
those two would rest on one machine. Journals and voters treat racks as a preference too.

## Options

None was built twice; the first two were rejected from the code that they would have changed.

**A node for each disk, and a hard `machine` level under the rack.** It would need a new field in the
node record and the layout, and new rules in the balancer, journal placement, the choice of voters,
`ok-to-stop` and maintenance. A 0.1.0 node that plans a layout or rewrites a node record would drop the
field, and so undo the rule silently, in the middle of an upgrade.

**One store whose packs lie on several disks.** It fills unequal disks, and takes a new one without
moving anything. But the store has one log, so one disk would write at a time. Worse, a log whose pieces
can be rolled back separately is a new kind of damage for recovery to reason about.

**A whole store on each disk, chosen by `prefix % disks`.** Chosen. No write spans two stores, and every
state that a lost disk can leave is one that a rolled-back node could leave already, so repair needed no
change. Nothing outside the node knows: no record and no message changed. The model test now runs on one
to three disks, and compares digests with a store of one.

## What it costs

- The disks fill equally, so the smallest bounds the node.
- Changing their number means emptying the node. A folder's label holds its place, as in `folder 2 of 3`,
  because in another order every chunk would be listed by one disk and looked for on another.
- One dead disk stops the node until an empty one is mounted there.

## Details that mattered

- The low bits of the prefix choose the disk. The high bits choose the partition, so a node that owns
  few partitions would have had idle disks.
- The `caught-up` file is on the first disk, and says that the node's disk is not a wiped one. It is removed
  before any empty folder is labelled.
- Each disk's list of missing chunks is cut at 4,096, and whatever lies past the cut counts as perhaps
  missing. The merged list must be cut at the same length, or one disk's tail would hide another's cut.
