# One protocol at a time

**Problem.** 0.7.0 worked beside 0.5.0 and 0.6.0. Thirty cases ran those releases, eight of them open and one a loss that no
new code could fix, since the old node asks nobody. CI built both. Epochs, proofs of absence and the census each need every
node to take part, so each would have needed a second mode.

## Options

| Option | Result |
|---|---|
| Go on speaking the last release | Not built. An old voter confirms without vouching, which is the loss |
| Offer one name in the TLS handshake | Not built. TLS then says only "no application protocol", and neither end learns the other's version |
| A version message after the handshake | Not built. It adds a round trip of 80 ms to each connection between sites, and 0.7.0 would not send it |
| **Offer the nearby versions too, and refuse what is picked unless it is our own** | Chosen. A server picks its own first, so the caller learns it with no further trip, also from 0.7.0 |

The command line already pings a node before its first request, so it reads the site's version from that reply, and an old site
acts on nothing. A request with no version header is served, since programs that follow the manual send none. So **the command
line of 0.7.0 is not refused** by a later site: it cannot be told from such a program.

## Rehearsal

`scripts/check-upgrade.sh` from 4d407d2, on five nodes and a host a site, with a real guest and an NBD writer at each and a flock
arriving at 20 Mbit/s. With only this change: 6,742 writes, all correct, no reboot, and the slowest write took 3.0 s. With five voters, epochs and the new stop: 6,516 writes and 3.1 s.

## Found on the way

The journal's recovery took a refused `SyncedTo` call as "a node of 0.5.0, with no mark", and went on with position 0. A node that
is still starting refuses in the same way. That arm went with the rest. It was found by reading, and not reproduced.
