# Knowing that a failover would work

**The problem.** In a tried failover, 7 of 52 flocks failed at a standby that had said `ok`. Nothing looked at quotas, networks or hosts before `promote` and `launch`.

| Option | Verdict |
|---|---|
| A trial of each promotion and launch | Each flock fits alone. Placement would also count every trial as load |
| Adding up in each `status` | It reads every copy's description |
| One pass in order of priority, kept in the catalog | Chosen. Every link node gives the same answer, and a dry run calls the same function |

Asking a host about a bridge opens a tap device. So the pass fills one host after another, and asks each once for each set of bridges and size of firmware.
Its cost at 1,000 flocks was not measured. The mebibyte of room for each VM is a guess, which only catches a site that is all but full.

**Failing schedules.** `status` knew only of late copies, so a daily schedule could fail unnoticed for a day. Each site now asks its partners.
The first version took word only of flocks that the standby had a record of. Its case failed: a standby that refuses a first copy has none.
