# Giving up a second source let the first free its data

Found by a tester (a model) of the [needs](../needs.md), in 4 of 20 random runs. A flock that was salvaged twice lost most of its disk.

**Cause.** A site wanted only the outermost origin of its holes. The first was wanted only for the sake of the site that had now been given up.

**Fix.** It follows each salvage's record to the holes that the flock was sent with, and wants those too.

**Test.** `cases/moves/loss-unpairing-second-source-lets-first-source-free-its-data.py`.

**Cost.** One more catalog read for each origin, when a site is asked what it wants.
