# Comparing terms after a pairing

A promotion's job tells only the sites that are paired while it runs. A site that was given up and paired again heard nothing, and wrote on.
The options below were reasoned through, and only the last was built.

| Option | Verdict |
|---|---|
| Keep each promotion's job open for a site that was given up | `site unpair --force` is promised to end it, and a site that was never paired is missed |
| Compare inside `site pair` | A pairing is one request at each site, and the link may be down or fail meanwhile. The debt must be stored |
| Write a "to do" record at each pairing | Misses sites that 0.8.0 has already left with two writers |
| Send a letter for every flock | Makes each promotion final and leaves a record, even at sites that never had the flock |
| **Record the pairing for which a comparison was made** | Chosen. It is owed whenever that is not the present one, and so once after the upgrade |

The comparison carries lineages and terms, and nobody acts on it. Ordinary letters settle the differences, so the rules for promotions that may still be taken
back, and for homes that a site has never met, apply unchanged. One site's round settles both directions, and so works over a link that only one side can dial.

A letter's answer has no term if its receiver no longer has the flock. That would have missed a flock that was promoted, moved on and deleted here, so that
case has its own question.
