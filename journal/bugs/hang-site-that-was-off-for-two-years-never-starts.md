# A site that was off for two years never starts

Found by a tester (a model).

**The promise.** After a whole site restarts, everything saved is there (S6), and no promise rests on a clock (failures.md). installing.md says that a node which has been off for over two years "runs `node join` again".

**How it showed.** A site, such as a cold archive, is switched off and started three years later. Its nodes run, but its catalog never serves, even with one node.
`node token`, and so `node join`, fail on the API's expired certificate. `site recover` reports `lost_nothing: true` and changes nothing, or with three nodes calls the running voters silent.
`site restore` succeeds too, and the site stays down. The nodes' logs advise `site recover`, and never name the certificate. 3 of 3 runs. After one year the site starts.
One expired node among working ones does come back by `node join`.

**The cause.** `Renewal::renew` (`node/src/certificate.rs`) reads the authority through the catalog, which the node reaches only with its expired certificate, even on its own machine.
`recover` and `restore` (`node/src/recover.rs`, `restore.rs`) read the authority from the log or the backup, but keep the folder's certificate.

**Where else to look.** The same should happen at once to a site that was founded while its clocks were over two years behind, when they are set right.
An expired node's log says nothing of the cause, and `status` only calls it down.

**A fix to try.** At a start, a node whose certificate has run out and whose own log has the authority issues itself a new one for the same key. The other nodes can then `node join`.
Admission goes by enrolled keys, so that gives a removed node nothing. Have `site recover` and `site restore` do the same.
