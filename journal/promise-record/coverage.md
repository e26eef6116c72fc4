# Coverage

Runs: 50 of trials, 19 of cross, 3 of three-sites, 11 of two-sites. They made 638 faults and 124569 writes.
Of 288 promises: held 277, one machine cannot check it 5, broken 5, not reached 1.

A count is of rule checks, and one check can count for several promises. **A rule mostly checks only part of its promise.**
A promise with only `trials` was checked by a script, and not under random faults.

| Promise | Verdict | By | Note |
|---|---|---|---|
| B1 | held, 2607 | cross, three-sites, two-sites |  |
| B2 | held, 731 | cross, two-sites |  |
| B3 | held, 4164 | cross, trials, three-sites, two-sites |  |
| B4 | held, 378 | trials, three-sites, two-sites |  |
| B5 | held, 4 | two-sites |  |
| B6 | one machine cannot check it |  | 3 TB over 10 Gbit/s |
| B7 | **broken**, of 5 checks, in held_blocks_case | trials, two-sites | Blocks that only the destination holds, in another order, cross again: the known `promise-blocks-that-only-the-destination-holds-cross-again` |
| B8 | **broken**, of 6 checks, in held_blocks_case | trials, two-sites | Blocks that only the destination holds, in another order, cross again: the known `promise-blocks-that-only-the-destination-holds-cross-again` |
| B9 | held, 1 | trials | Only that a guest runs before all has come. Not the order |
| B10 | one machine cannot check it |  | 300 nodes and 2 PB a site |
| B11 | one machine cannot check it |  | 250 billion fingerprints |
| B12 | one machine cannot check it |  | 1,000 booting VMs |
| B13 | one machine cannot check it |  | 1,000 nodes |
| P1 | held, 56971 | cross, three-sites, two-sites |  |
| P2 | held, 1070 | cross, three-sites, two-sites |  |
| P3 | held, 4117 | cross, three-sites, two-sites |  |
| P4 | held, 2658 | cross, three-sites, two-sites |  |
| P5 | held, 6 | two-sites |  |
| P6 | held, 8 | two-sites |  |
| P7 | held, 620 | cross, three-sites, two-sites |  |
| P8 | held, 1921 | trials, two-sites |  |
| S1 | held, 18 | trials |  |
| S2 | held, 180 | trials, two-sites |  |
| S3 | held, 12 | two-sites |  |
| S4 | held, 2 | trials |  |
| S5 | held, 3 | trials, two-sites |  |
| S6 | held, 6610 | two-sites |  |
| S7 | held, 1 | trials |  |
| S8 | held, 1 | trials |  |
| S9 | held, 2 | trials |  |
| S10 | held, 818 | trials, two-sites |  |
| S11 | held, 4 | trials |  |
| S12 | held, 1 | trials |  |
| S13 | held, 2 | trials |  |
| S14 | held, 2 | trials |  |
| S15 | held, 16 | trials |  |
| S16 | held, 4 | trials |  |
| S17 | held, 5 | trials | A stalled disk and a failed one, on a node that serves a VM's disk. Not a read-only disk, a link node, or a return after the failure |
| S18 | held, 5 | two-sites |  |
| S19 | held, 2 | trials |  |
| S20 | held, 7 | two-sites |  |
| S21 | held, 357 | trials, two-sites |  |
| S22 | **broken**, of 668 checks, in two230020 | trials, cross, three-sites, two-sites | By the tester's reading a false alarm, which is left as flagged. `gc` ran three times between a backup and its restore, and freed a deleted flock and a running disk's old state. `status` named both, and the load does not follow [the runbook](../../docs/troubleshooting.md#damage). Not repeated |
| C1 | held, 902 | two-sites |  |
| C2 | held, 902 | two-sites |  |
| C3 | held, 3 | trials |  |
| C4 | held, 1 | trials |  |
| C5 | held, 1 | trials |  |
| C6 | held, 1 | trials | Only that 400 requests at once get a documented status |
| C7 | held, 1 | trials |  |
| C8 | held, 14 | trials, three-sites, two-sites |  |
| C9 | held, 2 | trials |  |
| C10 | held, 3 | two-sites |  |
| C11 | held, 1 | two-sites |  |
| C12 | held, 2 | trials |  |
| C13 | held, 1 | trials |  |
| C14 | held, 3 | trials |  |
| C15 | held, 1 | trials |  |
| C16 | held, 1 | trials |  |
| C17 | held, 2 | trials |  |
| C18 | held, 3 | two-sites |  |
| C19 | held, 2 | trials |  |
| C20 | held, 1 | trials |  |
| C21 | held, 44 | cross, three-sites, two-sites |  |
| C22 | held, 22 | three-sites |  |
| C23 | held, 23 | cross, three-sites |  |
| C24 | held, 1 | trials |  |
| C25 | held, 1 | trials |  |
| C26 | held, 1 | trials |  |
| D1 | held, 55176 | cross, trials, three-sites, two-sites |  |
| D2 | held, 55178 | cross, three-sites, two-sites |  |
| D3 | held, 55274 | cross, three-sites, two-sites |  |
| D4 | held, 7424 | trials, three-sites, two-sites |  |
| D5 | held, 3 | trials, two-sites |  |
| D6 | held, 6611 | trials, two-sites |  |
| D7 | held, 10 | trials |  |
| D8 | held, 158 | trials, two-sites |  |
| D9 | held, 4 | trials |  |
| D10 | held, 1 | trials |  |
| D11 | held, 157 | trials, two-sites |  |
| D12 | held, 3 | trials, two-sites |  |
| D13 | held, 1 | trials |  |
| D14 | held, 12 | two-sites |  |
| D15 | held, 2 | trials |  |
| D16 | held, 3 | trials |  |
| D17 | held, 2 | trials |  |
| D18 | held, 1 | trials |  |
| D19 | held, 1 | trials | Only that a clone of a snapshot with a profile reads right |
| H1 | held, 2 | trials |  |
| H2 | held, 4 | trials |  |
| H3 | held, 2 | trials |  |
| H4 | held, 2 | trials |  |
| H5 | held, 4 | trials |  |
| H6 | held, 2 | trials |  |
| H7 | held, 1 | trials |  |
| H8 | held, 157 | trials, two-sites |  |
| H9 | held, 1 | trials |  |
| H10 | held, 2 | trials |  |
| H11 | held, 2 | trials |  |
| H12 | held, 1 | trials |  |
| H13 | held, 2 | trials |  |
| H14 | held, 2 | trials |  |
| H15 | held, 1 | trials |  |
| H16 | held, 1 | trials |  |
| H17 | held, 1 | trials |  |
| H18 | held, 1 | trials | Only that disk XML is printed. No libvirt ran |
| H19 | held, 3 | trials |  |
| H20 | held, 5 | trials |  |
| H21 | held, 1 | trials |  |
| H22 | held, 1 | trials |  |
| H23 | held, 4 | trials |  |
| H24 | held, 3 | trials |  |
| I1 | held, 10 | trials |  |
| I2 | held, 3 | trials |  |
| I3 | held, 7 | trials |  |
| I4 | held, 4 | trials |  |
| I5 | held, 2 | trials |  |
| I6 | held, 5 | trials |  |
| I7 | held, 40 | cross, trials |  |
| I8 | held, 646 | cross, trials, two-sites |  |
| I9 | held, 9 | trials |  |
| I10 | held, 2 | trials |  |
| I11 | held, 5 | trials |  |
| I12 | held, 2 | trials |  |
| I13 | held, 904 | cross, trials, two-sites |  |
| I14 | held, 130 | cross, trials, two-sites |  |
| I15 | held, 285 | trials, two-sites |  |
| I16 | held, 52 | cross, two-sites |  |
| I17 | held, 4 | trials | Only the card's address on QEMU's command line, with changes between launches |
| I18 | held, 65 | cross, two-sites |  |
| I19 | held, 2147 | cross, three-sites, two-sites |  |
| I20 | held, 1016 | cross, two-sites |  |
| M1 | held, 643 | cross, three-sites, two-sites |  |
| M2 | held, 158 | cross, two-sites |  |
| M3 | held, 1 | trials |  |
| M4 | held, 1 | trials |  |
| M5 | held, 1 | trials |  |
| M6 | held, 24 | trials, two-sites |  |
| M7 | held, 2 | trials |  |
| M8 | held, 4 | trials |  |
| M9 | held, 1 | trials |  |
| M10 | held, 419 | cross, two-sites |  |
| M11 | held, 669 | cross, trials, three-sites |  |
| M12 | held, 61 | cross, trials |  |
| M13 | held, 1 | trials |  |
| M14 | held, 1 | trials |  |
| M15 | held, 2 | trials |  |
| M16 | held, 100 | two-sites |  |
| M17 | held, 2 | trials |  |
| M18 | held, 28 | trials, two-sites |  |
| M19 | held, 1 | trials |  |
| M20 | held, 2 | trials |  |
| M21 | held, 9 | trials |  |
| M22 | held, 2 | trials |  |
| M23 | held, 2 | trials |  |
| M24 | held, 2 | trials |  |
| M25 | not reached |  | Needs a peer that sends wrong bytes |
| M26 | held, 3 | trials, two-sites |  |
| M27 | held, 1 | trials |  |
| L1 | held, 1911 | trials, two-sites |  |
| L2 | held, 3 | trials, two-sites |  |
| L3 | held, 1 | trials | Only the pause and the memory's bytes that the job reports |
| L4 | held, 1 | trials | Only the project's `promise-newer-qemu-does-not-slow-a-fast-guest`. It goes by the move's message, and measures no speed |
| L5 | held, 3 | trials | A trial for memory, and the project's `wrong-live-move-to-newer-qemu-is-refused` and `promise-live-move-resumes-suspended-domain`. Not a guest that is yet to be thawed |
| L6 | held, 1 | trials |  |
| L7 | held, 7 | trials, two-sites |  |
| L8 | held, 3 | trials |  |
| L9 | held, 2 | trials |  |
| L10 | **broken**, of 2 checks, in latch_cases | trials | The project's `promise-latch-can-be-deleted-through-monitor` passes, and the known `promise-latch-can-be-taken-apart-through-monitor` fails |
| L11 | held, 2 | trials |  |
| L12 | held, 1 | trials |  |
| L13 | held, 1 | trials |  |
| L14 | held, 1 | trials | Only the pause and the memory's bytes that the job reports |
| W1 | held, 124 | cross, two-sites |  |
| W2 | held, 1 | trials |  |
| W3 | held, 99 | cross, trials |  |
| W4 | held, 267 | trials, two-sites |  |
| W5 | held, 3 | two-sites |  |
| W6 | held, 2777 | cross, three-sites, two-sites |  |
| W7 | held, 259 | two-sites |  |
| W8 | held, 98 | cross, trials |  |
| W9 | held, 39 | cross, two-sites |  |
| W10 | held, 4 | trials |  |
| W11 | held, 109 | cross, trials, two-sites |  |
| W12 | held, 2 | trials |  |
| W13 | held, 1 | trials |  |
| W14 | held, 107 | cross, trials |  |
| W15 | held, 27 | cross, trials |  |
| W16 | held, 161 | cross, three-sites, two-sites |  |
| W17 | held, 1 | trials |  |
| W18 | held, 7 | three-sites |  |
| W19 | held, 24 | cross, two-sites |  |
| W20 | held, 27 | cross, three-sites, two-sites |  |
| W21 | held, 3 | trials |  |
| W22 | held, 5 | trials, three-sites |  |
| W23 | held, 27 | cross, three-sites |  |
| W24 | held, 105 | cross, three-sites, two-sites |  |
| W25 | held, 1 | trials |  |
| W26 | held, 1531 | three-sites, two-sites |  |
| W27 | held, 58 | cross, three-sites, two-sites |  |
| W28 | held, 10 | two-sites |  |
| W29 | held, 91 | cross, three-sites, two-sites |  |
| E1 | held, 40 | trials, cross, two-sites |  |
| E2 | held, 23 | two-sites |  |
| E3 | held, 4 | trials |  |
| E4 | held, 4 | two-sites |  |
| E5 | held, 87 | cross, trials, two-sites |  |
| E6 | held, 2 | trials |  |
| E7 | held, 1 | trials |  |
| E8 | held, 11 | two-sites |  |
| E9 | held, 77 | cross, two-sites |  |
| E10 | held, 27 | cross, two-sites |  |
| E11 | held, 77 | cross, two-sites |  |
| E12 | held, 236 | cross, trials, two-sites |  |
| E13 | held, 3 | trials |  |
| E14 | held, 2 | trials |  |
| E15 | held, 2 | trials |  |
| E16 | held, 3 | trials |  |
| E17 | held, 5 | two-sites |  |
| E18 | held, 11 | trials, two-sites |  |
| G1 | held, 1434 | cross, two-sites |  |
| G2 | held, 42 | cross, trials, two-sites |  |
| G3 | held, 1 | trials |  |
| G4 | held, 1 | trials |  |
| G5 | held, 1 | trials |  |
| G6 | held, 2 | trials |  |
| G7 | held, 1 | trials |  |
| G8 | held, 1 | trials |  |
| G9 | held, 1 | trials |  |
| G10 | held, 3 | trials |  |
| G11 | held, 2 | trials |  |
| G12 | held, 1 | trials |  |
| Q1 | held, 137 | trials, two-sites |  |
| Q2 | held, 71 | two-sites |  |
| Q3 | held, 71 | two-sites |  |
| Q4 | held, 72 | trials, two-sites |  |
| Q5 | held, 2 | trials |  |
| Q6 | held, 1 | trials | Only that another project cannot begin an export. Not the proofs of chunks |
| Q7 | held, 1 | trials |  |
| Q8 | held, 75 | cross, trials, two-sites |  |
| Q9 | held, 62 | trials, two-sites | A flock's last `move-…` at a site that it has left never counts, even with room for it. The rule allows that |
| Q10 | held, 2 | trials |  |
| Q11 | held, 523 | cross, two-sites |  |
| Q12 | **broken**, of 4 checks, in open_imports | trials | New in this run. Uploads are refused past the limit, but requests under way are stored: 264 to 296 MiB for a limit of 256. Turnover was not tried |
| Q13 | held, 2 | trials |  |
| Q14 | held, 27 | two-sites |  |
| Q15 | held, 2 | trials |  |
| Q16 | held, 3 | trials |  |
| Q17 | held, 1 | trials |  |
| Q18 | held, 1872 | cross, trials |  |
| Q19 | held, 792 | cross, trials, two-sites |  |
| Q20 | held, 54 | cross, trials, two-sites |  |
| Q21 | held, 3 | trials |  |
| Q22 | held, 21 | two-sites |  |
| Q23 | held, 2 | trials |  |
| Q24 | held, 2 | trials |  |
| Q25 | held, 1 | trials | Only the TLS versions at the API and a node's port |
| Q26 | held, 6 | trials, two-sites |  |
| R1 | held, 836 | two-sites |  |
| R2 | held, 850 | trials, cross, two-sites |  |
| R3 | held, 2 | trials |  |
| R4 | held, 1 | trials |  |
| R5 | held, 1 | trials |  |
| R6 | held, 19 | two-sites |  |
| R7 | held, 1 | trials |  |
| R8 | held, 3 | trials |  |
| R9 | held, 2 | trials | Only the token. Not the page's contents |
| R10 | held, 1 | trials | Only the project's `scripts/check-page.sh`, which kills the nodes. Not a silent one |
| R11 | held, 1011 | cross, trials, two-sites |  |
| R12 | held, 2 | trials |  |
| R13 | held, 7 | trials |  |
| R14 | held, 14 | two-sites |  |
| R15 | held, 9870 | cross, trials, two-sites |  |
| R16 | held, 3 | trials |  |
| R17 | held, 134 | trials |  |
| U1 | held, 1 | trials | Only `demo` |
| U2 | held, 3 | trials |  |
| U3 | held, 1 | trials | Only that a partner follows new link nodes |
| U4 | held, 1 | trials |  |
| U5 | held, 1 | trials |  |
| U6 | held, 1 | trials |  |
| U7 | held, 2 | trials | Only the project's `hang-site-cannot-restart-while-dns-is-out` and `hang-dns-outage-takes-the-whole-site-down`, which empty a hosts file |
| U8 | held, 3 | trials |  |
| U9 | held, 3 | trials |  |
| U10 | held, 1 | trials |  |
| U11 | held, 1 | trials | Only that a chunk's bytes are not in a node's own folder |
| U12 | held, 2 | trials |  |
| U13 | held, 3 | trials |  |
