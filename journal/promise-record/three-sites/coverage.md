# Coverage

203 recorded runs on three sites: 1346 moves, 1630 salvages, 157686 writes, 344 unpairings, 1135 faults, 228 restores, 98 recoveries, 110 promotions.

A count is of rule checks, and a rule often checks only part of its promise. The other 249 promises were not reached.

| Promise | Verdict |
|---|---|
| B1 | held, 4477 |
| B3 | held, 43868 |
| B4 | held, 3911 |
| B6 | one shared machine cannot check it: 3 TB over 10 Gbit/s |
| B10 | one shared machine cannot check it: 300 nodes and 2 PB |
| B11 | one shared machine cannot check it: 250 billion fingerprints |
| B12 | one shared machine cannot check it: 1,000 booting VMs |
| B13 | one shared machine cannot check it: 1,000 nodes |
| P1 | held, 7129 |
| P2 | held, 975 |
| P3 | held, 3911 |
| P4 | broken, and since fixed |
| P7 | held, 9452 |
| S22 | held, 489 |
| C8 | held, 141 |
| C19 | broken, and since fixed |
| C20 | broken, and since fixed |
| C21 | held, 3911 |
| C22 | broken, and since fixed |
| C23 | broken, and since fixed |
| D1 | held, 6563 |
| D2 | held, 43868 |
| D3 | held, 43868 |
| D4 | held, 21311 |
| I19 | held, 958 |
| M1 | held, 203 |
| M11 | held, 929 |
| W6 | held, 566 |
| W16 | held, 958 |
| W18 | held, 958 |
| W20 | held, 203 |
| W22 | held, 566 |
| W23 | held, 929 |
| W24 | held, 6563 |
| W26 | held, 21311 |
| W27 | held, 3911 |
| W29 | broken, and since fixed |
| Q19 | broken, and since fixed |
| Q22 | broken, and since fixed |
