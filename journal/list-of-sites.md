# One list of sites, and all must answer

## The problem

A failover had a mechanism of its own for third sites, beside the census that a restore and a plain `promote` use. It inferred from old news which silent sites could not have the
flock ([the old design](failover-evidence.md)). It had no model, and about forty cases of a second writer had been found in it one at a time. A model that studied 0.9.0 found
four more, three of them with no restore and no false word. In the simplest, east is evacuated to north while west is down, east dies, and west fails it over. West had heard of
north, and asked only its own partners.

All of them have one shape: one site answered for another, or for a time that it had not seen.

## Options

| Option | Verdict |
|---|---|
| Add a rule for each new route | Each earlier rule had opened the next hole. The mechanism was 641 lines |
| A named heir for each flock | It puts the standby in the path of every evacuation, which must work while the standby is down |
| A lease from the standby | It stops guests at each cut of the link |
| A witness | It needs a third place, and most users have two |
| **One list that only grows, and every listed site answers** | Chosen. A trial of 57 lines had closed all five known cases, and failed seven others, all by the intended refusals |

Only the last was built.

## Choices inside it

**Refuse the pairing, or the first flock?** A newcomer must be on every list before it holds a flock. Refusing the first transfer would let `site pair` always succeed, and needs no change
to the API. But the refusal would come during an evacuation, when nobody has time to bring a site back. The pairing is refused.

**Names or authorities?** My first draft listed names. That misses a north which was given up and rebuilt: the list does not grow, so west goes on passing it over. Entries are now a name with an authority.
The same holds for a north that comes back with its old authority, so an entry counts its joins, and giving up covers only the joins so far.

**Three rounds.** With one, a refused pairing leaves the newcomer on some lists for good, and it blocks every failover there. So the first round only checks that all are up. The third marks the newcomer
as stored by all. Without it a site cannot tell "north is on my list" from "north is on every list", and either each pairing needs every site, which rules out pairing west with north once east is lost, or a pairing that was cut short can be
completed elsewhere without its witnesses.

**Asking a site that is not paired.** The census could trust an authority that it knows only from the list, or a partner that carries the answer. Either lets one partner speak for a site that the operator never
paired. And the usual carrier is the lost site. So the failover prints `site pair`, and its dry run says so beforehand.

**A move from the lost site.** A census waits for any site that may yet be handed the flock. A site that dies during its evacuation would then block its own failover for ever. So the second round has the destination refuse
that hand-over, which it may always do.

**Two failovers at once.** Each voids the other's census, so the later name waits its turn. My first build also repeated each question twice a second, as the old code had. But a second round writes, so on a starved machine
the repeats conflicted with each other at the third site until it counted as silent, and 5 to 7 flocks of 8 failed. A question is now repeated only once it has failed.

**Giving up stays local.** Passing it on would save a command at each site, and would spread a wrong word to all of them. A site does leave those that it has given up out of what it tells, so a newcomer inherits no dead ones.

**The other claims keep their rules.** A restore and a plain `promote` still ask only the sites that can have the flock. Those rules have a model and no known hole, and the list would make each wait for unrelated sites.

## The model

`restore_model.rs` now has outages, failovers and a site that joins. Writing it showed two holes before it first ran. A site that returns could hand its flock to a third before it had asked, and a standby that was
restored just after its failover could answer while its old hosts still wrote. Both have guards now.

Its searches then found two more. A site that returned could take a hand-over that was offered before its outage, and count the flock as new: now only an offer made afterwards does that.
The other stays, and is in the limits. East returns and asks north, west fails over, moves the flock to north and is restored, and only then does east ask west. Closing it takes a census for each flock after each outage.

| Search | States | It fails without |
|---|--:|---|
| East is lost while it moves the flock to north | 77 | Refusing the hand-over |
| East comes back, and moves the flock | 4,141 | Asking first, the count of returns, or holding moves |
| The standby is restored before east comes back | 793 | Waiting for its nodes |
| Two standbys at once, paired or not | 148, 182 | Voiding; asking listed sites that are not paired |
| A site joins while the standby is down | 816 | Witnesses |
| The standby forgets a pairing and a move | 24,289 | Keeping the list through a restore |
| East was being handed the flock | 838 | Waiting for moves |
| East or north is restored, or the flock moves on | 3,448, 4,281, 34,128 | |

## Cost

Two sites pay a few catalog reads for each flock of a failover, and no call. With more, a failover takes two round trips where it took two to four, and these promises are withdrawn:

- A failover passed over a silent site that the lost one could not have reached. It is now refused until that site answers or is given up.
- A site that is neither paired nor given up blocked only some failovers. It now blocks all. So a former partner does too, which 0.9.0 listed as a fault after a restore: it is the rule, since that partner may run the flock.
- Any two sites could be paired at any time. A newcomer now needs all the others.

Replacing a lost site that joined two others also takes one more command, since those two must be paired before the new one can be introduced. Four cases met that.

In return, no move or copy is refused for a silent standby any more.
