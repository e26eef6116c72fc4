# Two moves missed their limit by a hair

`two_moves_at_once_send_their_shared_base_once` allowed 1.15 times one stream of the distinct blocks, and failed about once in 16 runs.

**Cause.** The limit lay within the noise. Ten runs of 0.9.0 took 1.130 to 1.145, and 14 of 0.10.0 took 1.130 to 1.147. No chunk crossed twice.
Guests fetch half the chunks, each coded alone and over QUIC, and the share varies with who wins the race. About 9 points are in the pieces, 2 go back as requests and acknowledgements, and the rest is packets and handshakes.

| Tried | Result |
|---|---|
| QUIC acknowledges every 16th packet, and not every second | 1.114 to 1.144 in eight runs, and 0.05 MB less went back. Dropped |
| Level 9 for guests' reads on a crowded link | By `zstd -b` on 64 KiB blocks, 0.2% of such data and 6% of a program. Not built |
| No packages in the disks | 1.113 to 1.136 in 12 runs, so as noisy |

**The test is replaced.** It now counts what its name says: the chunks that cross may pass the distinct ones by 1%, which is what the old limit left on average. In 12 runs they were equal. With racing reads the bound on bytes is looser, at 1.17.
A model that had not written this judged that weaker, so as it proposed, the same moves also run with the reads made afterwards, under 1.15.

<!-- area: moves -->
