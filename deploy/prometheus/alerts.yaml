# Prometheus alert rules. They expect every node to be scraped under the job name "bilberry",
# and every `store mirror` process under "bilberry-mirror".
groups:
  - name: bilberry
    rules:
      - alert: BilberryNodeDown
        expr: up{job="bilberry"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."
          runbook: docs/operate/runbook.md#bilberrynodedown
      - alert: BilberryNodeNotReady
        expr: bilberry_ready == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is running but does not serve requests."
          runbook: docs/operate/runbook.md#bilberrynodenotready
      - alert: BilberryStoreUnavailable
        # The average keeps the alert firing when a store that refuses only some requests answers one.
        expr: avg_over_time(bilberry_store_available[2m]) <= 0.5
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot reach the object store."
          runbook: docs/operate/runbook.md#bilberrystoreunavailable
      - alert: BilberryFleetLagHigh
        expr: sum by (job) (bilberry_tenants_lagging{over_seconds="2"}) / sum by (job) (bilberry_tenants) > 0.01
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "More than 1% of tenants have a backup lag above 2 s."
          runbook: docs/operate/runbook.md#bilberryfleetlaghigh
      - alert: BilberryBackupStalled
        expr: bilberry_backup_lag_max_seconds > 60
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "A tenant on {{ $labels.instance }} has a backup lag above 60 s."
          runbook: docs/operate/runbook.md#bilberrybackupstalled
      - alert: BilberrySnapshotStalled
        expr: bilberry_snapshot_pending_max_seconds > 3600
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A snapshot on {{ $labels.instance }} has been pending for over an hour."
          runbook: docs/operate/runbook.md#bilberrysnapshotstalled
      - alert: BilberryVerificationOverdue
        expr: bilberry_tenants_verification_overdue > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Tenants on {{ $labels.instance }} have not been verified for twice verify_interval."
          runbook: docs/operate/runbook.md#bilberryverificationoverdue
      - alert: BilberryVerificationFailed
        expr: increase(bilberry_verification_failures_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "Verification on {{ $labels.instance }} found a missing or corrupt object."
          runbook: docs/operate/runbook.md#bilberryverificationfailed
      - alert: BilberryTenantUnprotected
        expr: bilberry_tenants_unprotected > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "A tenant on {{ $labels.instance }} has a broken chain that is not repaired."
          runbook: docs/operate/runbook.md#bilberrytenantunprotected
      - alert: BilberrySourceSilent
        expr: bilberry_tenants_source_silent > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The agent of a followed tenant on {{ $labels.instance }} is silent."
          runbook: docs/operate/runbook.md#bilberrysourcesilent
      - alert: BilberryLogSpaceLow
        expr: bilberry_log_bytes / bilberry_log_limit_bytes > 0.6
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The log of {{ $labels.instance }} exceeds 60% of max_log_bytes."
          runbook: docs/operate/runbook.md#bilberrylogspacelow
      # A starting node reports no free space and no replicas, so the next two rules require bilberry_ready.
      - alert: BilberryDiskSpaceLow
        expr: >-
          bilberry_disk_free_bytes - bilberry_disk_min_free_bytes < bilberry_log_limit_bytes - bilberry_log_bytes
          and bilberry_ready == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} cannot hold a log of max_log_bytes."
          runbook: docs/operate/runbook.md#bilberrydiskspacelow
      - alert: BilberryCopyQuarantined
        expr: bilberry_copies_quarantined > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} holds commits that no backup has."
          runbook: docs/operate/runbook.md#bilberrycopyquarantined
      - alert: BilberryReplicaMissing
        expr: bilberry_log_replicas_connected < bilberry_log_replicas_expected and bilberry_ready == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The log of {{ $labels.instance }} has fewer replicas than log_replicas."
          runbook: docs/operate/runbook.md#bilberryreplicamissing
      - alert: BilberryCommitTimesUncertain
        expr: bilberry_clock_uncertainty_seconds > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Commit times on {{ $labels.instance }} are uncertain, so restores by timestamp may be refused."
          runbook: docs/operate/runbook.md#bilberrycommittimesuncertain
      - alert: BilberryClockWrong
        expr: abs(bilberry_clock_error_seconds) > 2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.instance }} is wrong by over 2 s."
          runbook: docs/operate/runbook.md#bilberryclockwrong
      - alert: BilberryMirrorLagHigh
        expr: >-
          bilberry_mirror_lag_seconds > 60 or up{job="bilberry-mirror"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The mirror process {{ $labels.instance }} is down or over 60 s behind."
          runbook: docs/operate/runbook.md#bilberrymirrorlaghigh
      - alert: BilberryMirrorSourceLost
        expr: >-
          bilberry_mirror_outdated_tenants{state="source_behind"} > 0
          or bilberry_mirror_branches > bilberry_mirror_branches offset 1h
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The source of {{ $labels.instance }} has lost points that only the mirror has."
          runbook: docs/operate/runbook.md#bilberrymirrorsourcelost
      - alert: BilberryMirrorDamaged
        expr: >-
          bilberry_mirror_damaged_objects > 0 or bilberry_mirror_scrub_delay_seconds > 86400
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The scrub of {{ $labels.instance }} cannot repair an object, or is a day overdue."
          runbook: docs/operate/runbook.md#bilberrymirrordamaged
