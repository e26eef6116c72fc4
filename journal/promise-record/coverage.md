# Coverage

Runs: 38 of trials, 117 of cross, 11 of three-sites, 9 of two-sites. They made 1665 faults and 140464 writes.
Of 288 promises: held 266, not reached 11, broken 6, one machine cannot check it 5.

A count is of rule checks, and one check can count for several promises. **A rule mostly checks only part of its promise.**
A promise with only `trials` was checked by a script, and not under random faults.

Ten more runs of `cross` are left out, since they raised false alarms of the checker, which was then mended: an arriving `before-restore-…` (2), a flock's trail of
sites for a failback (5), an unpairing beside a repeat (1), and a wait for a schedule's copies to pause (2). One of the five also met the bug of `blank_copy`.
Runs 107 and 301 met that of `job_place`. Trials that were wrong themselves were mended and run again, and only their last run counts.

| Promise | Verdict | By | Note |
|---|---|---|---|
| B1 | held, 15301 | cross, three-sites, two-sites |  |
| B2 | held, 3349 | cross, two-sites |  |
| B3 | held, 8678 | cross, trials, three-sites, two-sites |  |
| B4 | held, 738 | trials, three-sites, two-sites |  |
| B5 | held, 2 | two-sites |  |
| B6 | one machine cannot check it |  | 3 TB over 10 Gbit/s |
| B7 | **broken**, of 2 checks, in two9 | two-sites | Blocks held in another order cross again: the known `promise-held-blocks-cross-again` |
| B8 | **broken**, of 3 checks, in two9 | trials, two-sites | Blocks held in another order cross again: the known `promise-held-blocks-cross-again` |
| B9 | held, 1 | trials | Only that a guest runs before all has come. Not the order |
| B10 | one machine cannot check it |  | 300 nodes and 2 PB a site |
| B11 | one machine cannot check it |  | 250 billion fingerprints |
| B12 | one machine cannot check it |  | 1,000 booting VMs |
| B13 | one machine cannot check it |  | 1,000 nodes |
| P1 | held, 52354 | cross, three-sites, two-sites |  |
| P2 | held, 4331 | cross, three-sites, two-sites |  |
| P3 | held, 6470 | cross, three-sites, two-sites |  |
| P4 | held, 8481 | cross, three-sites, two-sites |  |
| P5 | held, 3 | two-sites |  |
| P6 | held, 4 | two-sites |  |
| P7 | held, 3299 | cross, three-sites, two-sites |  |
| P8 | held, 3911 | trials, two-sites |  |
| S1 | held, 18 | trials |  |
| S2 | held, 347 | trials, two-sites |  |
| S3 | held, 6 | two-sites |  |
| S4 | held, 2 | trials |  |
| S5 | held, 2 | trials, two-sites |  |
| S6 | held, 3396 | two-sites |  |
| S7 | held, 1 | trials |  |
| S8 | held, 1 | trials |  |
| S9 | held, 2 | trials |  |
| S10 | held, 803 | trials, two-sites |  |
| S11 | held, 4 | trials |  |
| S12 | held, 1 | trials |  |
| S13 | held, 2 | trials |  |
| S14 | held, 2 | trials |  |
| S15 | held, 16 | trials |  |
| S16 | held, 4 | trials |  |
| S17 | not reached |  |  |
| S18 | held, 4 | two-sites |  |
| S19 | held, 2 | trials |  |
| S20 | held, 2 | two-sites |  |
| S21 | held, 590 | trials, two-sites |  |
| S22 | **broken**, of 1626 checks, in blank_copy, cross107, cross301, job_place | trials, cross, three-sites, two-sites | `job_place` is `hang-schedule-takes-every-job-place-from-evacuation`, and `blank_copy` is `hang-copy-of-blank-flock-stalls-every-evacuation` |
| C1 | held, 1775 | two-sites |  |
| C2 | held, 1775 | two-sites |  |
| C3 | held, 3 | trials |  |
| C4 | held, 1 | trials |  |
| C5 | held, 1 | trials |  |
| C6 | held, 1 | trials | Only that 400 requests at once get a documented status |
| C7 | held, 1 | trials |  |
| C8 | held, 26 | trials, three-sites, two-sites |  |
| C9 | held, 2 | trials |  |
| C10 | held, 6 | two-sites |  |
| C11 | held, 4 | two-sites |  |
| C12 | held, 2 | trials |  |
| C13 | held, 1 | trials |  |
| C14 | held, 3 | trials |  |
| C15 | held, 1 | trials |  |
| C16 | held, 1 | trials |  |
| C17 | held, 2 | trials |  |
| C18 | held, 6 | two-sites |  |
| C19 | held, 2 | trials |  |
| C20 | held, 1 | trials |  |
| C21 | held, 335 | cross, three-sites, two-sites |  |
| C22 | held, 187 | three-sites, two-sites |  |
| C23 | held, 175 | cross, three-sites |  |
| C24 | held, 1 | trials |  |
| C25 | held, 1 | trials |  |
| C26 | held, 1 | trials |  |
| D1 | held, 46563 | cross, trials, three-sites, two-sites |  |
| D2 | held, 48506 | cross, three-sites, two-sites |  |
| D3 | held, 48947 | cross, three-sites, two-sites |  |
| D4 | held, 6847 | trials, three-sites, two-sites |  |
| D5 | held, 2 | trials, two-sites |  |
| D6 | held, 3397 | trials, two-sites |  |
| D7 | held, 10 | trials |  |
| D8 | held, 197 | trials, two-sites |  |
| D9 | held, 4 | trials |  |
| D10 | held, 1 | trials |  |
| D11 | held, 196 | trials, two-sites |  |
| D12 | held, 2 | trials, two-sites |  |
| D13 | held, 1 | trials |  |
| D14 | held, 6 | two-sites |  |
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
| H8 | held, 196 | trials, two-sites |  |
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
| I7 | held, 226 | cross, trials |  |
| I8 | held, 3590 | cross, trials, two-sites |  |
| I9 | held, 9 | trials |  |
| I10 | held, 2 | trials |  |
| I11 | held, 5 | trials |  |
| I12 | held, 2 | trials |  |
| I13 | held, 4601 | cross, trials, two-sites |  |
| I14 | held, 596 | cross, trials, two-sites |  |
| I15 | held, 492 | trials, two-sites |  |
| I16 | held, 224 | cross, two-sites |  |
| I17 | not reached |  | No time for a trial |
| I18 | held, 395 | cross, two-sites |  |
| I19 | held, 13167 | cross, three-sites, two-sites |  |
| I20 | held, 2210 | cross, two-sites |  |
| M1 | held, 4361 | cross, three-sites, two-sites |  |
| M2 | held, 1022 | cross, two-sites |  |
| M3 | held, 1 | trials |  |
| M4 | held, 1 | trials |  |
| M5 | held, 1 | trials |  |
| M6 | held, 35 | trials, two-sites |  |
| M7 | held, 2 | trials |  |
| M8 | held, 4 | trials |  |
| M9 | held, 1 | trials |  |
| M10 | held, 2870 | cross, two-sites |  |
| M11 | held, 3579 | cross, trials, three-sites |  |
| M12 | held, 207 | cross, trials |  |
| M13 | held, 1 | trials |  |
| M14 | held, 1 | trials |  |
| M15 | held, 2 | trials |  |
| M16 | held, 152 | two-sites |  |
| M17 | held, 2 | trials |  |
| M18 | held, 49 | trials, two-sites |  |
| M19 | held, 1 | trials |  |
| M20 | held, 2 | trials |  |
| M21 | held, 9 | trials |  |
| M22 | held, 2 | trials |  |
| M23 | held, 2 | trials |  |
| M24 | held, 2 | trials |  |
| M25 | not reached |  | Needs a peer that sends wrong bytes |
| M26 | held, 2 | trials, two-sites |  |
| M27 | held, 1 | trials |  |
| L1 | held, 3907 | trials, two-sites |  |
| L2 | held, 9 | trials, two-sites |  |
| L3 | held, 1 | trials | Only the pause and the memory's bytes that the job reports |
| L4 | not reached |  | No time for a trial |
| L5 | not reached |  | No time for a trial |
| L6 | held, 1 | trials |  |
| L7 | held, 4 | trials, two-sites |  |
| L8 | not reached |  | No time for a trial |
| L9 | not reached |  | No time for a trial |
| L10 | not reached |  | No time for a trial |
| L11 | held, 2 | trials |  |
| L12 | held, 1 | trials |  |
| L13 | held, 1 | trials |  |
| L14 | held, 1 | trials | Only the pause and the memory's bytes that the job reports |
| W1 | held, 398 | cross, two-sites |  |
| W2 | held, 1 | trials |  |
| W3 | held, 391 | cross, trials |  |
| W4 | held, 811 | trials, two-sites |  |
| W5 | held, 4 | two-sites |  |
| W6 | held, 13276 | cross, three-sites, two-sites |  |
| W7 | held, 803 | two-sites |  |
| W8 | held, 390 | cross, trials |  |
| W9 | held, 107 | cross, two-sites |  |
| W10 | held, 4 | trials |  |
| W11 | held, 413 | cross, trials, two-sites |  |
| W12 | held, 2 | trials |  |
| W13 | held, 1 | trials |  |
| W14 | held, 624 | cross, trials |  |
| W15 | held, 117 | cross, trials |  |
| W16 | held, 899 | cross, three-sites, two-sites |  |
| W17 | held, 1 | trials |  |
| W18 | held, 31 | three-sites |  |
| W19 | held, 180 | cross, two-sites |  |
| W20 | held, 191 | cross, three-sites, two-sites |  |
| W21 | held, 3 | trials |  |
| W22 | held, 21 | trials, three-sites |  |
| W23 | held, 210 | cross, three-sites |  |
| W24 | held, 613 | cross, three-sites, two-sites |  |
| W25 | held, 1 | trials |  |
| W26 | held, 2601 | three-sites, two-sites |  |
| W27 | held, 340 | cross, three-sites, two-sites |  |
| W28 | held, 16 | two-sites |  |
| W29 | held, 564 | cross, three-sites, two-sites |  |
| E1 | **broken**, of 209 checks, in blank_copy, job_place | trials, cross, two-sites | `job_place` is `hang-schedule-takes-every-job-place-from-evacuation`, and `blank_copy` is `hang-copy-of-blank-flock-stalls-every-evacuation` |
| E2 | held, 34 | two-sites |  |
| E3 | held, 4 | trials |  |
| E4 | held, 4 | two-sites |  |
| E5 | held, 456 | cross, trials, two-sites |  |
| E6 | held, 12 | cross, trials |  |
| E7 | held, 1 | trials |  |
| E8 | held, 7 | two-sites |  |
| E9 | held, 400 | cross, two-sites |  |
| E10 | held, 106 | cross, two-sites |  |
| E11 | held, 582 | cross, two-sites |  |
| E12 | held, 1333 | cross, trials, two-sites |  |
| E13 | held, 3 | trials |  |
| E14 | held, 2 | trials |  |
| E15 | **broken**, of 2 checks, in job_place | trials | `job_place` is `hang-schedule-takes-every-job-place-from-evacuation` |
| E16 | held, 3 | trials |  |
| E17 | held, 6 | two-sites |  |
| E18 | held, 10 | trials, two-sites |  |
| G1 | held, 6839 | cross, two-sites |  |
| G2 | held, 134 | cross, trials, two-sites |  |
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
| Q1 | held, 138 | trials, two-sites |  |
| Q2 | held, 102 | two-sites |  |
| Q3 | held, 102 | two-sites |  |
| Q4 | held, 103 | trials, two-sites |  |
| Q5 | held, 2 | trials |  |
| Q6 | held, 1 | trials | Only that another project cannot begin an export. Not the proofs of chunks |
| Q7 | held, 1 | trials |  |
| Q8 | held, 127 | cross, trials, two-sites |  |
| Q9 | held, 28 | trials, two-sites | A flock's last `move-…` at a site that it has left never counts, even with room for it. The rule allows that |
| Q10 | held, 2 | trials |  |
| Q11 | held, 2665 | cross, two-sites |  |
| Q12 | not reached |  | No time for a trial |
| Q13 | held, 2 | trials |  |
| Q14 | held, 43 | two-sites |  |
| Q15 | held, 2 | trials |  |
| Q16 | held, 3 | trials |  |
| Q17 | held, 1 | trials |  |
| Q18 | held, 11482 | cross, trials |  |
| Q19 | held, 5638 | cross, trials, three-sites, two-sites |  |
| Q20 | held, 316 | cross, trials, two-sites |  |
| Q21 | held, 3 | trials |  |
| Q22 | held, 139 | three-sites, two-sites |  |
| Q23 | held, 2 | trials |  |
| Q24 | held, 2 | trials |  |
| Q25 | held, 1 | trials | Only the TLS versions at the API and a node's port |
| Q26 | held, 5 | trials, two-sites |  |
| R1 | held, 825 | two-sites |  |
| R2 | held, 945 | trials, cross, two-sites |  |
| R3 | held, 2 | trials |  |
| R4 | held, 1 | trials |  |
| R5 | held, 1 | trials |  |
| R6 | held, 23 | two-sites |  |
| R7 | held, 1 | trials |  |
| R8 | held, 3 | trials |  |
| R9 | held, 2 | trials | Only the token. Not the page's contents |
| R10 | not reached |  | Needs a browser |
| R11 | held, 6011 | cross, trials, two-sites |  |
| R12 | held, 2 | trials |  |
| R13 | **broken**, of 7 checks, in blank_copy | trials | `blank_copy` is `hang-copy-of-blank-flock-stalls-every-evacuation` |
| R14 | held, 18 | two-sites |  |
| R15 | held, 27245 | cross, trials, two-sites |  |
| R16 | held, 3 | trials |  |
| R17 | held, 134 | trials |  |
| U1 | held, 1 | trials | Only `demo` |
| U2 | held, 3 | trials |  |
| U3 | held, 1 | trials | Only that a partner follows new link nodes |
| U4 | held, 1 | trials |  |
| U5 | held, 1 | trials |  |
| U6 | held, 1 | trials |  |
| U7 | not reached |  | Needs a name server that can fail |
| U8 | held, 3 | trials |  |
| U9 | held, 3 | trials |  |
| U10 | held, 1 | trials |  |
| U11 | held, 1 | trials | Only that a chunk's bytes are not in a node's own folder |
| U12 | held, 2 | trials |  |
| U13 | held, 3 | trials |  |
