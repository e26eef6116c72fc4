# A seed of the simulation had two traces

Seed 0 of `three_sites` did not replay. Six runs gave one trace twice and another four times, which parted 54 s in, during a move. Both passed the scenario.

**Cause.** Six runs with the kernel's randomising of addresses off gave one trace. The link's `foldhash` maps take their seeds from addresses, which the simulation did not control. Which map's order mattered was not found.

**Fix.** Each run starts with fixed addresses. Two new loops over such sets in the link are now in order too, though that scenario does not reach them.

<!-- area: moves -->
