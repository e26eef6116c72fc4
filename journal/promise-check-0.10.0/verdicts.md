# Verdicts on [the promises](promises.md)

These are from one whole run on the release build of 96054b35, the release's final code. [Three parts failed](../promise-check-0.10.0.md#the-run-on-the-final-code), and none lost data. One check can count for several promises.

| Promise | Verdict | Checks and other evidence |
|---|---|---|
| V1 | held in the record | 1431 by estate |
| V2 | held in part | 638 by estate. Failovers, restores, rehearsals, a project's lock and a quota on snapshots. Of the keep rules, only that they take nothing else |
| V3 | held in the record | 393 by estate |
| V4 | held in part | 4 by estate. Only that both sites store nothing once all is deleted |
| V5 | shown only by CI | CI: `promise-waves-leave-trouble-to-jobs` |
| V6 | not reached | A matter of timing, which this check does not judge |
| K1 | held in the record | 34 by estate |
| K2 | held in the record | 7 by estate. The record cannot tell slowing from waiting. See K3 |
| K3 | shown only by CI | CI: `a_fold_that_is_a_second_late_keeps_64_small_writes_under_a_tenth_of_that`, `a_disk_whose_neighbours_folds_are_stuck_still_gets_its_whole_budget` |
| K4 | shown only by CI | CI: `only_a_node_that_is_short_of_room_and_freeing_some_slows_writes` |
| K5 | shown only by CI | CI: `loss-damaged-journal-entry-costs-later-flushed-writes`, `loss-journal-folder-without-its-log-files-drops-flushed-writes` |
| X1 | held in the record | 242 by estate. With `--disks-only`, and no real guest |
| X2 | held in part | 3131 by estate. Not that no hook runs |
| X3 | held in part | 896 by estate. Judged once the faults are over, and not at each job's end |
| X4 | held in the record | 745 by estate |
| X5 | shown only by CI | CI: `promise-project-rehearses-its-own-flocks-outside-its-quota` |
| X6 | shown only by CI | CI: `promise-rehearsal-keeps-two-tiers-off-the-real-network` |
| X7 | shown only by CI | CI: `promise-rehearsal-goes-in-batches-and-gives-way` |
| X8 | shown only by CI | CI: `wrong-rehearsal-passes-for-flocks-that-it-did-not-try` |
| A1 | held in the record | 137 by estate. With `--disks-only`, and no real guest |
| A2 | held in the record | 740 by estate. With `--disks-only`, and no real guest |
| A3 | held in the record | 189 by estate |
| A4 | held in the record | 135 by estate |
| A5 | held in part | 135 by estate. Each entry names a host that was lost. Not that no entry is missing |
| A6 | shown only by CI | CI: `silent-hosts-that-are-not-lost-keep-their-vms`, `host-that-awaits-its-upgrade-keeps-its-vms`, `hosts-that-vanish-together-wait-for-the-operator` |
| A7 | shown only by CI | CI: `guest-that-outlives-its-hosts-silence-is-ended`, `stop-hook-ends-guest-that-was-restarted-elsewhere` |
| A8 | shown only by CI | CI: `vm-that-keeps-crashing-its-hosts-is-given-up` |
| A9 | shown only by CI | CI: `silent-hosts-that-are-not-lost-keep-their-vms`, `hosts-that-vanish-together-wait-for-the-operator` |
| J1 | held in part | 204 by estate. Flocks that were there, and those imported during a change. Not clones. CI: `promise-every-flock-inherits-its-projects-schedule` |
| J2 | held in the record | 57 by estate |
| J3 | held in part | 19 by estate. Only that a project's narrower rule is refused without `--yes`. CI: `loss-projects-narrower-rules-prune-unasked`, `loss-move-prunes-former-standbys-history-unasked` |
| J4 | held in part | 147 by estate. Not the borrowing. CI: `promise-projects-schedule-outlasts-a-failover` |
| J5 | held in part | 4 by estate. Only `ls`, once the faults are over. CI: `promise-every-flock-inherits-its-projects-schedule` |
| J6 | shown only by CI | CI: `loss-changing-priority-resets-retention` |
| J7 | shown only by CI | CI: `promise-failed-cut-waits-a-whole-interval`, `wrong-schedule-forgets-its-failure-while-it-tries-again` |
| N1 | held in part | 16 by estate. Only that it takes no later write. CI: `failover-goes-back-to-before-a-time` |
| N2 | broken, as a known issue | CI: `site-that-was-down-asks-before-it-starts-flocks`, `loss-failed-over-site-runs-flock-again-after-restart-behind-cut`. Open: `loss-returned-site-does-not-ask-restored-former-home` |
| N3 | shown only by CI | CI: `promise-failover-waits-for-unrelated-silent-site`, `loss-failover-overrules-returned-site-that-it-has-just-answered` |
| N4 | shown only by CI | CI: `wrong-failback-leaves-flocks-behind`, `wrong-failover-dry-run-is-ready-with-old-copy`, `wrong-failover-dry-run-is-ready-without-flocks` |
| N5 | shown only by CI | CI: `templates-and-their-flocks-outlive-each-other` |
| N6 | shown only by CI | CI: `console-follows-its-guest-through-faults-and-moves` |
| N7 | shown only by CI | CI: `usage-counts-once-through-restarts` |
| N8 | shown only by CI | CI: `followed-vms-arrive-whole-while-nodes-die` |
| N9 | shown only by CI | CI: `leak-running-guest-stays-on-revoked-network` |
| N10 | shown only by CI | CI: `leak-guest-claims-another-projects-ip-address`, `two-running-vms-never-share-a-mac-address` |
| N11 | shown only by CI | CI: `served-snapshot-and-its-changes-are-exact-while-nodes-die` |
| N12 | shown only by CI | CI: `promise-after-waits-until-the-guest-is-ready`, `promise-plans-count-an-outage-until-the-guest-is-ready` |
| N13 | shown only by CI | CI: `wrong-import-of-block-device-in-use-mixes-two-instants`, `leak-imported-image-pulls-in-a-file-from-outside-its-folder` |
| N14 | shown only by CI | CI: `promise-moves-pass-over-silent-nodes`, `a_site_that_fixed_places_collapse_does_not` |
| N15 | shown only by CI | CI: `loss-snapshot-lacks-writes-in-libvirt-overlay`, `loss-snapshot-trusts-hooked-qemu-that-does-not-answer` |
| N16 | shown only by CI | CI: `loss-two-node-site-confirms-snapshot-before-its-copy` |
| N17 | shown only by CI | CI: `blind-restore-needs-the-operators-word`, `loss-false-word-erases-what-newer-nodes-confirmed` |
| N18 | shown only by CI | CI: `leak-backup-alone-poses-as-paired-site-at-its-address`, `promise-one-admission-rebuilds-a-site` |
| N19 | shown only by CI | CI: `leak-qemu-opens-nodes-key-and-other-disks` |
| N20 | shown only by CI | CI: `loss-schedule-prunes-last-sound-snapshot`, `wrong-restore-before-picks-damaged-snapshot` |
| N21 | shown only by CI | One of those limits is the open case `loss-salvage-gives-up-all-of-a-flock-from-a-template`. CI: `loss-salvage-makes-holes-of-unchanged-blocks-between-writes` |
| N22 | shown only by CI | CI: `wrong-status-healthy-while-running-nodes-packs-are-deleted`, `wrong-status-is-healthy-after-every-copy-went-back` |
| N23 | not reached | A matter of timing, which this check does not judge |
| B1 | held in the record | 818 by estate, 33 by two-sites, 84 by cross, 4 by three-sites. CI: `checker/run.sh` |
| B2 | held in the record | 1113 by estate, 65 by two-sites, 11 by cross. CI: `checker/run.sh` |
| B3 | held in the record | 78 by estate, 1128 by two-sites, 2 by trials, 3 by cross, 128 by three-sites. CI: `checker/run.sh` |
| B4 | held in part | 1113 by estate, 69 by two-sites, 1 by trials, 4 by three-sites. No rule aims at the moment at which the destination has said that it has a chunk. CI: `checker/run.sh` |
| B5 | held in part | 2 by two-sites. One trial on a quiet cluster. CI: `checker/run.sh` |
| B6 | not reached | A matter of scale, which this check does not judge. See docs/scale.md |
| B7 | broken, as a known issue | 1 by two-sites. Open: `promise-blocks-that-only-the-destination-holds-cross-again` |
| B8 | broken, as a known issue | 1 by two-sites, 1 by trials. Open: `promise-blocks-that-only-the-destination-holds-cross-again` |
| B9 | held in part | 1 by trials. Only that a guest runs before all has come. Not the order |
| B10 | not reached | A matter of scale, which this check does not judge. See docs/scale.md |
| B11 | not reached | A matter of scale, which this check does not judge. See docs/scale.md |
| B12 | not reached | A matter of scale, which this check does not judge. See docs/scale.md |
| B13 | not reached | A matter of scale, which this check does not judge. See docs/scale.md |
| P1 | held in the record | 1494 by estate, 7204 by two-sites, 25 by cross, 6 by three-sites. CI: `checker/run.sh` |
| P2 | held in the record | 1970 by estate, 98 by two-sites, 13 by cross, 1 by three-sites. CI: `checker/run.sh` |
| P3 | held in the record | 998 by estate, 1128 by two-sites, 3 by cross, 4 by three-sites. CI: `checker/run.sh` |
| P4 | held in the record | 1113 by estate, 325 by two-sites, 30 by cross, 4 by three-sites. CI: `checker/run.sh` |
| P5 | held in part | 3 by two-sites. One trial on a quiet cluster. CI: `checker/run.sh` |
| P6 | broken, as a known issue | 4 by two-sites. CI: `checker/run.sh`. Open: `promise-guest-reads-cross-twice` |
| P7 | held in part | 1364 by estate, 41 by two-sites, 7 by cross, 3 by three-sites. Across hosts, moves and failovers. Not a site that comes back behind a cut link. One row of "Two writers" is an open case. See N2. CI: `checker/run.sh` |
| P8 | held in part | 559 by two-sites, 5 by trials. One small guest, moved live under faults. CI: `checker/run.sh` |
| S1 | held in part | 18 by trials |
| S2 | held in part | 20 by two-sites, 2 by trials |
| S3 | not reached |  |
| S4 | held in part | 2 by trials |
| S5 | held in part | 1 by trials |
| S6 | held in part | 79 by estate |
| S7 | held in part | 1 by trials |
| S8 | held in part | 1 by trials |
| S9 | held in part | 2 by trials |
| S10 | held in part | 134 by two-sites, 1 by trials |
| S11 | held in part | 4 by trials |
| S12 | held in part | 1 by trials |
| S13 | held in part | 2 by trials |
| S14 | held in part | 2 by trials |
| S15 | held in part | 16 by trials |
| S16 | held in part | 4 by trials |
| S17 | held in part | 5 by trials |
| S18 | not reached |  |
| S19 | held in part | 2 by trials |
| S20 | not reached |  |
| S21 | held in part | 69 by two-sites, 2 by trials |
| S22 | BROKEN in the record | 1 breaches. 49 by estate, 60 by two-sites, 158 by trials, 32 by cross, 3 by three-sites. The load `salvage` is stuck if its site loses all nodes while the link is cut. That wait is N2, and the load never gives `site resume` |
| C1 | held in part | 163 by two-sites |
| C2 | held in part | 163 by two-sites |
| C3 | held in part | 3 by trials |
| C4 | held in part | 1 by trials |
| C5 | broken, as a known issue | 1 by trials. Open: `promise-writes-stop-without-catalog-and-one-storage-node` |
| C6 | held in part | 1 by trials |
| C7 | held in part | 1 by trials |
| C8 | held in part | 1 by two-sites, 1 by trials |
| C9 | held in part | 2 by trials |
| C10 | held in part | 1 by two-sites |
| C11 | held in part | 1 by two-sites |
| C12 | held in part | 2 by trials |
| C13 | held in part | 1 by trials |
| C14 | held in part | 3 by trials |
| C15 | held in part | 1 by trials |
| C16 | held in part | 1 by trials |
| C17 | held in part | 2 by trials |
| C18 | held in part | 1 by two-sites |
| C19 | held in part | 2 by trials |
| C20 | held in part | 1 by trials |
| C21 | held in part | 7 by two-sites, 2 by cross, 4 by three-sites |
| C22 | held in part | 4 by two-sites, 4 by three-sites |
| C23 | held in part | 2 by cross, 1 by three-sites |
| C24 | held in part | 1 by trials |
| C25 | held in part | 2 by trials |
| C26 | held in part | 1 by trials |
| D1 | held in the record | 676 by estate, 6988 by two-sites, 6 by cross, 6 by three-sites, 1 by trials |
| D2 | held in the record | 1517 by estate, 6988 by two-sites, 2 by cross, 128 by three-sites |
| D3 | held in part | 6988 by two-sites, 3 by cross, 128 by three-sites |
| D4 | held in part | 909 by two-sites, 2 by trials, 2 by three-sites |
| D5 | held in part | 1 by trials |
| D6 | held in part | 1 by trials |
| D7 | held in part | 10 by trials |
| D8 | held in part | 740 by estate, 27 by two-sites, 2 by trials |
| D9 | held in part | 4 by trials |
| D10 | held in part | 1 by trials |
| D11 | held in part | 597 by estate, 27 by two-sites, 1 by trials |
| D12 | held in part | 1 by trials |
| D13 | held in part | 1 by trials |
| D14 | not reached |  |
| D15 | held in part | 2 by trials |
| D16 | BROKEN in the record | 1 breaches. 3 by trials. A breach at line 218 of the trial `moves` may be only an `export` that was refused, which is of M12. See export-beside-stop.py |
| D17 | held in part | 2 by trials |
| D18 | held in part | 1 by trials |
| D19 | held in part | 1 by trials. Only that a clone of a snapshot with a profile reads right |
| H1 | broken, as a known issue | 597 by estate, 2 by trials. Open: `promise-old-libvirts-guest-stays-paused-after-agent-restart` |
| H2 | held in part | 4 by trials |
| H3 | held in part | 2 by trials |
| H4 | held in part | 2 by trials |
| H5 | held in part | 4 by trials |
| H6 | held in part | 2 by trials |
| H7 | held in part | 1 by trials |
| H8 | held in part | 27 by two-sites, 1 by trials |
| H9 | held in part | 1 by trials |
| H10 | BROKEN in the record | 1 breaches. 2 by trials. The trial `sockets` demands an even spread, but a slow host gets fewer VMs by design, so it can fail on crowded cores |
| H11 | held in part | 2 by trials |
| H12 | broken, as a known issue | 1 by trials. Open: `promise-bios-guest-with-unnamed-boot-disk-stops-at-stub` |
| H13 | held in part | 2 by trials |
| H14 | held in part | 2 by trials |
| H15 | held in part | 1 by trials |
| H16 | held in part | 1 by trials |
| H17 | held in part | 1 by trials |
| H18 | held in part | 1 by trials. No libvirt ran |
| H19 | held in part | 3 by trials |
| H20 | held in part | 5 by trials |
| H21 | withdrawn | 1 by trials. N9 replaces it |
| H22 | held in part | 1 by trials |
| H23 | held in part | 4 by trials |
| H24 | held in part | 3 by trials |
| I1 | held in part | 10 by trials |
| I2 | held in part | 3 by trials |
| I3 | held in part | 7 by trials |
| I4 | held in part | 4 by trials |
| I5 | held in part | 2 by trials |
| I6 | held in part | 5 by trials |
| I7 | held in part | 3 by trials |
| I8 | held in part | 818 by estate, 20 by two-sites, 19 by cross, 1 by trials |
| I9 | held in part | 9 by trials |
| I10 | held in part | 2 by trials |
| I11 | held in part | 5 by trials |
| I12 | held in part | 2 by trials |
| I13 | held in part | 56 by two-sites, 21 by cross, 1 by trials |
| I14 | held in part | 2 by two-sites, 2 by cross, 2 by trials |
| I15 | held in part | 56 by two-sites, 2 by trials |
| I16 | not reached |  |
| I17 | held in part | 4 by trials |
| I18 | held in part | 79 by estate, 1 by two-sites |
| I19 | held in part | 90 by estate, 5 by two-sites, 71 by cross |
| I20 | held in part | 171 by two-sites, 4 by cross |
| M1 | held in part | 724 by estate, 23 by two-sites, 12 by cross, 1 by three-sites |
| M2 | held in part | 9 by two-sites, 2 by cross |
| M3 | held in part | 1 by trials |
| M4 | held in part | 1 by trials |
| M5 | held in part | 1 by trials |
| M6 | held in part | 1 by trials |
| M7 | held in part | 2 by trials |
| M8 | held in part | 4 by trials |
| M9 | held in part | 1 by trials |
| M10 | held in part | 22 by estate, 9 by two-sites, 11 by cross |
| M11 | held in part | 1 by trials, 25 by cross, 3 by three-sites |
| M12 | held in part | 1 by trials. An `export` can fail beside a `stop` that is finishing. See export-beside-stop.py |
| M13 | held in part | 1 by trials |
| M14 | held in part | 1 by trials |
| M15 | held in part | 2 by trials |
| M16 | held in part | 19 by two-sites |
| M17 | held in part | 2 by trials |
| M18 | held in part | 9 by two-sites, 1 by trials |
| M19 | held in part | 1 by trials |
| M20 | held in part | 2 by trials |
| M21 | held in part | 6 by trials |
| M22 | held in part | 2 by trials |
| M23 | held in part | 2 by trials |
| M24 | held in part | 2 by trials |
| M25 | shown only by CI | CI: `nobody_sees_a_bad_peers_bytes` |
| M26 | held in part | 1 by trials |
| M27 | held in part | 1 by trials |
| L1 | held in part | 557 by two-sites, 1 by trials |
| L2 | broken, as a known issue | 1 by two-sites, 1 by trials. Open: `promise-cut-after-hand-over-overruns-pause` |
| L3 | broken, as a known issue | 1 by trials. Open: `promise-cut-after-hand-over-overruns-pause` |
| L4 | shown only by CI | CI: `promise-newer-qemu-does-not-slow-a-fast-guest` |
| L5 | held in part | 1 by trials. CI: `promise-live-move-resumes-suspended-domain`, `wrong-live-move-to-newer-qemu-is-refused` |
| L6 | held in part | 1 by trials |
| L7 | held in part | 1 by two-sites, 3 by trials |
| L8 | held in part | 3 by trials |
| L9 | held in part | 2 by trials |
| L10 | broken, as a known issue | Open: `promise-latch-can-be-taken-apart-through-monitor` |
| L11 | held in part | 2 by trials |
| L12 | held in part | 1 by trials |
| L13 | held in part | 1 by trials |
| L14 | held in part | 1 by trials |
| W1 | held in part | 147 by estate, 5 by cross |
| W2 | held in part | 1 by trials |
| W3 | held in part | 147 by estate, 5 by cross, 2 by trials |
| W4 | held in part | 58 by two-sites, 1 by trials |
| W5 | held in part | 2 by two-sites |
| W6 | held in part | 1098 by estate, 163 by two-sites, 65 by cross |
| W7 | held in part | 1098 by estate, 56 by two-sites |
| W8 | held in part | 5 by cross, 1 by trials |
| W9 | held in part | 727 by estate |
| W10 | held in part | 727 by estate, 4 by trials |
| W11 | held in part | 2 by two-sites, 5 by cross, 2 by trials |
| W12 | held in part | 2 by trials |
| W13 | held in part | 1 by trials |
| W14 | held in part | 2 by cross, 1 by trials |
| W15 | held in part | 2 by cross, 3 by trials |
| W16 | held in part | 56 by estate, 4 by two-sites, 2 by cross |
| W17 | held in part | 1 by trials |
| W18 | not reached |  |
| W19 | held in part | 4 by two-sites, 2 by cross |
| W20 | held in part | 4 by two-sites, 2 by cross, 1 by three-sites |
| W21 | held in part | 3 by trials |
| W22 | held in part | 1 by trials |
| W23 | held in part | 3 by three-sites |
| W24 | held in part | 6 by three-sites |
| W25 | held in part | 1 by trials |
| W26 | held in part | 11 by two-sites, 2 by three-sites |
| W27 | held in part | 4 by three-sites |
| W28 | not reached |  |
| W29 | held in part | 7 by three-sites |
| E1 | held in part | 1 by cross, 3 by trials |
| E2 | not reached |  |
| E3 | held in part | 4 by trials |
| E4 | held in part | 1 by two-sites |
| E5 | held in part | 56 by estate, 4 by two-sites, 1 by cross, 1 by trials |
| E6 | held in part | 2 by trials |
| E7 | held in part | 1 by trials |
| E8 | held in part | 56 by estate, 1 by two-sites |
| E9 | held in the record | 56 by estate, 4 by two-sites, 1 by cross |
| E10 | held in part | 7 by estate |
| E11 | held in part | 6 by two-sites, 2 by cross |
| E12 | held in part | 7 by estate, 4 by two-sites, 4 by cross, 2 by trials |
| E13 | held in part | 3 by trials |
| E14 | held in part | 2 by trials |
| E15 | held in part | 2 by trials |
| E16 | held in part | 3 by trials |
| E17 | held in part | 7 by estate |
| E18 | held in part | 1 by trials |
| G1 | held in the record | 1113 by estate, 122 by two-sites, 30 by cross |
| G2 | held in part | 6 by estate, 8 by two-sites, 3 by cross, 1 by trials |
| G3 | held in part | 1 by trials |
| G4 | held in part | 1 by trials |
| G5 | held in part | 1 by trials |
| G6 | held in part | 2 by trials |
| G7 | held in part | 1 by trials |
| G8 | held in part | 1 by trials |
| G9 | held in part | 1 by trials |
| G10 | held in part | 3 by trials |
| G11 | held in part | 2 by trials |
| G12 | held in part | 1 by trials |
| Q1 | held in part | 2 by two-sites, 183 by trials |
| Q2 | held in part | 8 by two-sites |
| Q3 | held in part | 8 by two-sites |
| Q4 | held in part | 8 by two-sites, 1 by trials |
| Q5 | broken, as a known issue | 2 by trials. Open: `leak-read-time-tells-what-others-store` |
| Q6 | held in part | 1 by trials. Only that another project cannot begin an export |
| Q7 | held in part | 1 by trials |
| Q8 | held in part | 33 by estate, 8 by two-sites, 2 by trials |
| Q9 | held in part | 6 by two-sites, 1 by trials |
| Q10 | held in part | 2 by trials |
| Q11 | held in part | 15 by two-sites, 10 by cross |
| Q12 | broken, as a known issue | Open: `promise-open-imports-pass-twice-the-disk-quota` |
| Q13 | held in part | 2 by trials |
| Q14 | held in part | 4 by two-sites |
| Q15 | held in part | 2 by trials |
| Q16 | held in part | 3 by trials |
| Q17 | held in part | 1 by trials |
| Q18 | held in part | 65 by cross, 1 by trials |
| Q19 | held in part | 331 by estate, 5 by two-sites, 1 by trials |
| Q20 | held in part | 2 by two-sites, 4 by cross, 1 by trials |
| Q21 | held in part | 331 by estate, 3 by trials |
| Q22 | held in part | 2 by two-sites |
| Q23 | held in part | 2 by trials |
| Q24 | held in part | 2 by trials |
| Q25 | held in part | 1 by trials |
| Q26 | held in part | 1 by trials |
| R1 | held in part | 139 by two-sites |
| R2 | held in part | 134 by two-sites, 1 by trials, 4 by cross |
| R3 | held in part | 2 by trials |
| R4 | held in part | 1 by trials |
| R5 | held in part | 1 by trials |
| R6 | held in part | 5 by two-sites |
| R7 | held in part | 1 by trials |
| R8 | held in part | 3 by trials |
| R9 | held in part | 20 by trials. The token, and that a project's token shows no other project's flocks or jobs, and no nodes |
| R10 | shown only by CI | CI: `scripts/check-page.sh` |
| R11 | held in part | 2 by two-sites, 49 by cross, 30 by trials |
| R12 | held in part | 2 by trials |
| R13 | held in part | 7 by trials |
| R14 | held in part | 3 by two-sites |
| R15 | held in part | 1274 by two-sites, 68 by cross, 1 by trials |
| R16 | held in part | 3 by trials |
| R17 | held in part | 188 by trials |
| U1 | held in part | 1 by trials. Only `demo` |
| U2 | held in part | 3 by trials |
| U3 | held in part | 1 by trials |
| U4 | held in part | 1 by trials |
| U5 | held in part | 1 by trials |
| U6 | held in part | 1 by trials |
| U7 | shown only by CI | CI: `hang-site-cannot-restart-while-dns-is-out`, `hang-dns-outage-takes-the-whole-site-down` |
| U8 | held in part | 1 by trials. CI: `scripts/check-upgrade.sh` |
| U9 | shown only by CI | CI: `scripts/check-upgrade.sh` |
| U10 | shown only by CI | CI: `scripts/check-upgrade.sh` |
| U11 | held in part | 1 by trials |
| U12 | held in part | 2 by trials |
| U13 | held in part | 3 by trials |

- held in part: 253
- shown only by CI: 40
- held in the record: 22
- not reached: 15
- broken, as a known issue: 12
- BROKEN in the record: 3
- withdrawn: 1

50 of 53 parts passed.

- two-sites-salvage saw a breach of S22: stuck
- trial-moves saw a breach of D16: line 218:
- trial-sockets saw a breach of H10: line 363: ['h2', 'h1', 'h2', 'h2']
