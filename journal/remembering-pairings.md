# How a restore learns of the pairings that its backup lacks

## The problem

[The census](census.md) is safe only if a restored site knows all its partners. Its model assumes that: one step reports every pairing, and nothing is ever unpaired.
The product relied on whichever nodes had happened to see a pairing. Cases aimed at that difference made two writers with no `promote --force` in three ways,
and stopped a running flock in a fourth.

## Options

Only the last was built.

| Option | Result |
|---|---|
| Rely on the restore's quorum as it is | Tried first, in a case. The node that saw the pairing answered the restore, and died before it reported |
| Wait for every node's report | One dead host would stop every flock |
| Drop the backup's record of gone sites | Safe, but every restore would wait for every site that was ever retired |
| A round of its own for pairings, and another at a restore | It would repeat the roster's rules, with its changes of members |
| **Keep the names in the roster** | Chosen. Every restore already finds the newest roster, and its versions order a pairing against an unpairing |

A pairing is a change of roster with the same members, and `site pair` waits for the leader to end it, which it looks to every 250 ms in a small site.
`site unpair --force` takes the name out without waiting, since a restore that misses this only asks once more.
The nodes' own lists stay, for pairings that earlier releases made.

## What is left

A flock moves from east to west to north, which east is not paired with. West is lost, east is restored to before the first move, and `site unpair east west --force` is given.
East then takes the flock back beside north. This was run, and both confirmed writes. Nothing that east can reach knows of north. Asking for `promote --force` there would
change only the command, and would burden every pair of sites. Refusing a move to a site that some earlier home is not paired with would close it, and is not built.
