# An agreement to unpair is final

**Problem.** Ending a pairing closes the connection, so the last step cannot be confirmed. In 0.9.0 west first agreed, and east relied on that if west then fell silent. But west could call it off when a flock came to need the pairing.
East then reported success for a pairing that west kept: on a later repeat, and, by reading, also at once if the last call was lost. West also recorded the withdrawal only as it ended the pairing, too late to tell east that its nodes could not store it.

| Option | Outcome |
|---|---|
| East forgets the agreement at any later contact | Not built. It fails if there is no contact between the calling-off and the repeat, which the case now does |
| East never relies on an agreement | Not built. An interrupted unpairing could then never be finished, which an earlier case forbids |
| East takes west's refusal of its certificate as proof | Not built. A link node that has not yet loaded its pairings refuses it too |
| West keeps trusting east for one last question | Not built. It leaves a way in for a site that was unpaired |
| **West cannot take its word back** | Chosen |

**Design.** West records the withdrawal and has its nodes store it. It then shuts out new transfers and letters, checks once more that no flock needs the pairing, and only then agrees.
Agreements that 0.9.0 stored are not final, and east does not rely on them.

**Cost.** Two more commits at west, and one round to its storage nodes. A promotion in the last 10 s of an unpairing no longer keeps the pairing: it counts as made just after.
If west records the withdrawal and then refuses, the pairing stands, but a restore of an earlier backup needs `site pair` again. That errs on the safe side, and needs no record that undoes a withdrawal.
