# Prometheus alert rules over a site's /metrics. docs/monitoring.md has the scrape configuration,
# which supplies the `site` label. Every link node reports the whole site, hence each `max by`.
groups:
  - name: flockshift
    rules:
      - alert: FlockshiftSiteUnreachable
        expr: max by (site) (up{job="flockshift"}) == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: No link node of {{ $labels.site }} answers, or its catalog is down.
          description: Check the link and catalog nodes. The other alerts are silent meanwhile.
          runbook: docs/troubleshooting.md#status-does-not-answer

      - alert: FlockshiftDisksStalled
        expr: max by (site) (flockshift_status_stalled_flocks) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: Reads or writes of {{ $value }} flocks at {{ $labels.site }} are waiting.
          description: "`flockshift status {{ $labels.site }}` names them, and what else is wrong. They go on by themselves once that is fixed."
          runbook: docs/troubleshooting.md#disks-are-stalled

      - alert: FlockshiftFlockLostHost
        expr: max by (site) (flockshift_status_hostless_flocks) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: VMs of {{ $value }} flocks at {{ $labels.site }} are on a host that is down.
          description: "`flockshift status {{ $labels.site }}` names them. Start the host, or `launch` each flock."
          runbook: docs/troubleshooting.md#a-host-is-lost

      - alert: FlockshiftPartnerCutOff
        expr: max by (site, partner) (flockshift_status_partner_cut_off) == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.site }} cannot reach {{ $labels.partner }}."
          description: Check the link, and that site's link nodes.
          runbook: docs/troubleshooting.md#a-site-does-not-answer

      - alert: FlockshiftSiteDegraded
        expr: min by (site) (flockshift_status_ok) == 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.site }} has had a problem for an hour."
          description: "`flockshift status {{ $labels.site }}` names it."
          runbook: docs/troubleshooting.md#troubleshooting

      - alert: FlockshiftDependsOnSource
        expr: max by (site, project, flock, id) (flockshift_status_job_depends_on_source) == 1
        for: 4h
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.flock }} has moved but still reads from its source."
          description: Keep the source site and the link up. `flockshift job show {{ $labels.id }}` says what is left.
          runbook: docs/troubleshooting.md#a-moved-flock-is-slow-to-arrive

      - alert: FlockshiftJobStalled
        expr: max by (site, project, flock, id) (flockshift_status_job_stalled) == 1
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: The job that sends {{ $labels.flock }} is stalled, and guests may be waiting for data.
          description: "`flockshift job show {{ $labels.id }}` gives the cause. It goes on by itself once that is fixed."
          runbook: docs/troubleshooting.md#a-job-is-stalled

      - alert: FlockshiftJobFailed
        expr: max by (site) (flockshift_status_jobs_failed_lately) > 0
        labels: { severity: warning }
        annotations:
          summary: A job failed at {{ $labels.site }}.
          description: "`flockshift job ls {{ $labels.site }}` lists it."
          runbook: docs/troubleshooting.md#a-job-has-failed

      - alert: FlockshiftProtectionLate
        expr: >-
          max by (site, project, flock) (flockshift_status_protection_age_seconds)
          > 2 * max by (site, project, flock) (flockshift_status_protection_interval_seconds)
          > 10 + max by (site, project, flock) (flockshift_status_protection_interval_seconds)
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The other site's copy of {{ $labels.flock }} is {{ $value | humanizeDuration }} old.
          description: "`flockshift show` at the flock's home gives the cause. If that site is lost, `promote` the copy."
          runbook: docs/troubleshooting.md#a-protected-copy-is-late

      - alert: FlockshiftFlockUnprotected
        expr: max by (site, project, flock) (flockshift_status_flock_unprotected) > 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.project }}/{{ $labels.flock }} has no fresh copy at another site, and nobody chose that."
          description: "`flockshift ls SITE --unprotected` at the flock's home says why."
          runbook: docs/troubleshooting.md#a-flock-has-no-copy-at-another-site

      - alert: FlockshiftStandbyNotReady
        expr: max by (site) (flockshift_status_unready_flocks) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} protected flocks would not come up at {{ $labels.site }} in a failover."
          description: "`flockshift status {{ $labels.site }}` names them, and what they lack."
          runbook: docs/troubleshooting.md#a-standby-is-not-ready

      - alert: FlockshiftCopiesMissing
        expr: max by (site) (flockshift_status_repair_chunks + flockshift_status_repair_partitions) > 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: Some chunks at {{ $labels.site }} have lacked a copy for an hour.
          description: "`flockshift status {{ $labels.site }}` shows the repair backlog and what holds it up."
          runbook: docs/troubleshooting.md#copies-are-missing

      - alert: FlockshiftDataAtRisk
        expr: max by (site) (flockshift_status_at_risk) == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: Some chunks at {{ $labels.site }} may have one reachable copy or none.
          description: Start the storage nodes that are down, and stop no other.
          runbook: docs/troubleshooting.md#data-is-at-risk

      - alert: FlockshiftNodeDown
        expr: max by (site, node) (flockshift_status_node_up) == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Node {{ $labels.node }} of {{ $labels.site }} is down.
          description: Start it, or run `flockshift node remove --force` if it is lost for good.
          runbook: docs/troubleshooting.md#a-node-is-down

      - alert: FlockshiftHoldBlocksCollection
        expr: >-
          max by (site) (flockshift_status_collection_blocked) == 1
          and max by (site) (flockshift_status_oldest_hold_seconds) > 12 * 3600
        labels: { severity: warning }
        annotations:
          summary: A hold has kept {{ $labels.site }} from freeing space for 12 hours.
          description: "`flockshift status {{ $labels.site }}` names it. Let it finish, or cancel it."
          runbook: docs/troubleshooting.md#collection-fails

      - alert: FlockshiftCollectionFailing
        expr: max by (site) (flockshift_status_collection_failing) == 1
        for: 6h
        labels: { severity: warning }
        annotations:
          summary: Collection at {{ $labels.site }} keeps failing.
          description: "`flockshift status {{ $labels.site }}` gives the cause."
          runbook: docs/troubleshooting.md#collection-fails

      - alert: FlockshiftSpaceLow
        expr: min by (site) (flockshift_status_node_free_bytes / (flockshift_status_node_capacity_bytes > 0)) < 0.15
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "A storage node of {{ $labels.site }} has under 15% of its space left."
          description: Prune snapshots, or join storage nodes.
          runbook: docs/troubleshooting.md#a-disk-is-full
