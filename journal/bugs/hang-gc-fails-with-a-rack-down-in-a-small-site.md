# Collection failed with a rack down in a small site

**Cause.** Two nodes of one rack could have confirmed a transfer's page, so its absence was unknown.

**Fix.** Pages span racks in a site of four racks too. When one rack has to confirm a page alone, the writer first unsettles the site. With `--two-racks` the absence is truly unknown, and cycles still fail once the transfer has been overtaken. [Proof of absence](../proof-of-absence.md) has the design.

**Test.** `cases/storage/hang-gc-fails-with-a-rack-down-in-a-small-site.py`.
