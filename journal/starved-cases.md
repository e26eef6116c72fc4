# Cases that starved each other

**Problem.** CI refused a landing for two cases that had passed in each local run. In both, an emulated guest had not booted in time:
`promise-move-ignores-other-firmware` in 60 s, and `promise-late-libvirt-guest-is-left-off` in 25 s.

**Cause.** The runner started 36 cases at once whatever they cost, in the order of their names, which puts those with guests together.
The short cases use 12,700 s of processor time, so the mean is about half of 32 cores, but the peaks were several times all of them.

| Guest | Where its time goes |
|---|---|
| UEFI | About 10 s of processor time. Its firmware's first boot also makes 15,231 writes of 512 bytes in turn, and each waits for three nodes to be scheduled |
| libvirt | 8.5 s on a calm machine: 1.4 s while libvirt reaps QEMU, up to 1 s until the agent looks, 1 s in the start hook, and 5 to 6 s of the guest's own work. The case has eight such boots |

Neither trace showed a stall in the product. The only way to speed the first is to confirm the firmware's writes before they are journalled, which would lose them.

**Repeating it.** The 960 short cases were run once, 24 at a time, beside builds, at a load of 200 to 390. Eleven failed:

- Seven gave up in their set-up. Those were CI's two, `loss-uefi-variables-in-live-move`, `loss-uefi-variables-when-drain-meets-live-move`,
  `loss-host-cut-off-with-its-journal-confirms-after-restore`, `loss-passing-read-error-deletes-every-copy` and `promise-forced-move-asks-twice-and-overruns-within`.
- Three missed a time: `hang-live-move-after-short-link-cut`, `hang-source-link-node-cut-from-own-site` and `promise-failover-waits-for-unrelated-silent-site`.
  Each was then run three times on two crowded cores, and none was stuck. The last failed its set-up once.
- In `promise-shutdown-burst-overruns-pause` the move gave up, saying that the last changes would take 1,208 s, after one burst of 25 s from an idle guest.
  That forecast is the product's fault, and is among the known issues. It lost nothing, and three more starved runs passed.

The libvirt case gave up at another step than in CI, so CI's own failure of it was not repeated.

| Option | Verdict |
|---|---|
| Longer waits in the cases | It changes the tests' limits, and would hide a real stall |
| Fewer cases at once | Most cases only wait, so CI would take twice as long, and ten guests could still coincide |
| A session for each case | Taken. Linux shares the processor by session and each QEMU has its own, so all cases' nodes had one share between them. Beside 12 busy loops on two cores, the UEFI guest was half booted after 31 s in the loops' session, and booted in 23 s in its own. It does nothing inside a control group with a processor controller |
| Start no case while more threads want a core than there are cores | Taken, as `--max-load`, for the long and open cases too. A third of the jobs always run |

**With the gate,** one run of CI shared the machine with builds and the promise check, at a load of up to 440. Of its 1,062 cases one failed, for a real bug.
Two of the checker's runs, which no gate holds back, failed. Seed 5 ran out of time before some of its faults had happened. In seed 1 nodes stalled for 1.8 s and
607 chunks crossed for 534, which is [a known issue](bugs/promise-guest-reads-cross-twice.md).

**Cost.** No case's limits, steps or data changed. But the cases, the tests and the checker now have less accidental load beside them, and that load has shown real races.
`cases/run.py` without `--max-load`, and with many `--jobs`, still gives it.
A model that did not write the change judged that no case is weaker, that it answers the two failures fairly, and that CI as a whole is easier: it would have hidden the wrong forecast above.

[One queue](one-queue.md) has since replaced the gate, and [the checker's two failures](unsteady-tests.md) have been looked into.
