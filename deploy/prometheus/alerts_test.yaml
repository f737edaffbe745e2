# Run with `make test-alerts`. Each series is healthy for 20 minutes, then just past the threshold.
rule_files: [alerts.yaml]
evaluation_interval: 1m
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="bilberry",instance="node1"}', values: 1+0x19 0+0x20}
    alert_rule_test:
      - {eval_time: 21m, alertname: BilberryNodeDown, exp_alerts: []}
      - eval_time: 22m
        alertname: BilberryNodeDown
        exp_alerts:
          - exp_labels: {severity: warning, job: bilberry, instance: node1}
            exp_annotations:
              summary: node1 does not answer scrapes.
              runbook: docs/operate/runbook.md#bilberrynodedown
  - interval: 1m
    input_series:
      - {series: 'bilberry_ready{job="bilberry",instance="node1"}', values: 1+0x19 0+0x20}
    alert_rule_test:
      - {eval_time: 24m, alertname: BilberryNodeNotReady, exp_alerts: []}
      - eval_time: 25m
        alertname: BilberryNodeNotReady
        exp_alerts:
          - exp_labels: {severity: critical, job: bilberry, instance: node1}
            exp_annotations:
              summary: node1 is running but does not serve requests.
              runbook: docs/operate/runbook.md#bilberrynodenotready
  - interval: 15s
    input_series:
      # The store answers once, at 22m.
      - {series: 'bilberry_store_available{job="bilberry",instance="node1"}', values: 1+0x79 0+0x7 1 0+0x20}
    alert_rule_test:
      - {eval_time: 21m, alertname: BilberryStoreUnavailable, exp_alerts: []}
      - eval_time: 22m
        alertname: BilberryStoreUnavailable
        exp_alerts:
          - exp_labels: {severity: critical, job: bilberry, instance: node1}
            exp_annotations:
              summary: node1 cannot reach the object store.
              runbook: docs/operate/runbook.md#bilberrystoreunavailable
  - interval: 1m
    input_series:
      - {series: 'bilberry_tenants{job="bilberry",instance="node1"}', values: 1000+0x19 1000+0x20}
      - {series: 'bilberry_tenants_lagging{job="bilberry",instance="node1",over_seconds="2"}', values: 10+0x19 11+0x20}
    alert_rule_test:
      - {eval_time: 24m, alertname: BilberryFleetLagHigh, exp_alerts: []}
      - eval_time: 25m
        alertname: BilberryFleetLagHigh
        exp_alerts:
          - exp_labels: {severity: warning, job: bilberry}
            exp_annotations:
              summary: More than 1% of tenants have a backup lag above 2 s.
              runbook: docs/operate/runbook.md#bilberryfleetlaghigh
  - interval: 1m
    input_series:
      - {series: 'bilberry_backup_lag_max_seconds{job="bilberry",instance="node1"}', values: 60+0x19 61+0x20}
    alert_rule_test:
      - {eval_time: 20m, alertname: BilberryBackupStalled, exp_alerts: []}
      - eval_time: 21m
        alertname: BilberryBackupStalled
        exp_alerts:
          - exp_labels: {severity: critical, job: bilberry, instance: node1}
            exp_annotations:
              summary: A tenant on node1 has a backup lag above 60 s.
              runbook: docs/operate/runbook.md#bilberrybackupstalled
  - interval: 1m
    input_series:
      - {series: 'bilberry_snapshot_pending_max_seconds{job="bilberry",instance="node1"}', values: 3600+0x19 3601+0x20}
    alert_rule_test:
      - {eval_time: 24m, alertname: BilberrySnapshotStalled, exp_alerts: []}
      - eval_time: 25m
        alertname: BilberrySnapshotStalled
        exp_alerts:
          - exp_labels: {severity: warning, job: bilberry, instance: node1}
            exp_annotations:
              summary: A snapshot on node1 has been pending for over an hour.
              runbook: docs/operate/runbook.md#bilberrysnapshotstalled
  - interval: 1m
    input_series:
      - {series: 'bilberry_tenants_verification_overdue{job="bilberry",instance="node1"}', values: 0+0x19 1+0x20}
    alert_rule_test:
      - {eval_time: 34m, alertname: BilberryVerificationOverdue, exp_alerts: []}
      - eval_time: 35m
        alertname: BilberryVerificationOverdue
        exp_alerts:
          - exp_labels: {severity: warning, job: bilberry, instance: node1}
            exp_annotations:
              summary: Tenants on node1 have not been verified for twice verify_interval.
              runbook: docs/operate/runbook.md#bilberryverificationoverdue
  - interval: 1m
    input_series:
      - {series: 'bilberry_verification_failures_total{job="bilberry",instance="node1"}', values: 3+0x19 4+0x20}
    alert_rule_test:
      - {eval_time: 19m, alertname: BilberryVerificationFailed, exp_alerts: []}
      - eval_time: 20m
        alertname: BilberryVerificationFailed
        exp_alerts:
          - exp_labels: {severity: warning, job: bilberry, instance: node1}
            exp_annotations:
              summary: Verification on node1 found a missing or corrupt object.
              runbook: docs/operate/runbook.md#bilberryverificationfailed
  - interval: 1m
    input_series:
      - {series: 'bilberry_tenants_unprotected{job="bilberry",instance="node1"}', values: 0+0x19 1+0x20}
    alert_rule_test:
      - {eval_time: 24m, alertname: BilberryTenantUnprotected, exp_alerts: []}
      - eval_time: 25m
        alertname: BilberryTenantUnprotected
        exp_alerts:
          - exp_labels: {severity: critical, job: bilberry, instance: node1}
            exp_annotations:
              summary: A tenant on node1 has a broken chain that is not repaired.
              runbook: docs/operate/runbook.md#bilberrytenantunprotected
  - interval: 1m
    input_series:
      - {series: 'bilberry_tenants_source_silent{job="bilberry",instance="node1"}', values: 0+0x19 1+0x20}
    alert_rule_test:
      - {eval_time: 24m, alertname: BilberrySourceSilent, exp_alerts: []}
      - eval_time: 25m
        alertname: BilberrySourceSilent
        exp_alerts:
          - exp_labels: {severity: warning, job: bilberry, instance: node1}
            exp_annotations:
              summary: The agent of a followed tenant on node1 is silent.
              runbook: docs/operate/runbook.md#bilberrysourcesilent
  - interval: 1m
    input_series:
      - {series: 'bilberry_log_bytes{job="bilberry",instance="node1"}', values: 60+0x19 61+0x20}
      - {series: 'bilberry_log_limit_bytes{job="bilberry",instance="node1"}', values: 100+0x19 100+0x20}
    alert_rule_test:
      - {eval_time: 21m, alertname: BilberryLogSpaceLow, exp_alerts: []}
      - eval_time: 22m
        alertname: BilberryLogSpaceLow
        exp_alerts:
          - exp_labels: {severity: critical, job: bilberry, instance: node1}
            exp_annotations:
              summary: The log of node1 exceeds 60% of max_log_bytes.
              runbook: docs/operate/runbook.md#bilberrylogspacelow
  - interval: 1m
    input_series:
      - {series: 'bilberry_ready{job="bilberry",instance="starting"}', values: 0+0x40}
      - {series: 'bilberry_disk_free_bytes{job="bilberry",instance="starting"}', values: 0+0x40}
      - {series: 'bilberry_disk_min_free_bytes{job="bilberry",instance="starting"}', values: 5+0x40}
      - {series: 'bilberry_log_bytes{job="bilberry",instance="starting"}', values: 0+0x40}
      - {series: 'bilberry_log_limit_bytes{job="bilberry",instance="starting"}', values: 100+0x40}
      - {series: 'bilberry_ready{job="bilberry",instance="node1"}', values: 1+0x40}
      - {series: 'bilberry_disk_free_bytes{job="bilberry",instance="node1"}', values: 95+0x19 94+0x20}
      - {series: 'bilberry_disk_min_free_bytes{job="bilberry",instance="node1"}', values: 5+0x40}
      - {series: 'bilberry_log_bytes{job="bilberry",instance="node1"}', values: 10+0x19 10+0x20}
      - {series: 'bilberry_log_limit_bytes{job="bilberry",instance="node1"}', values: 100+0x19 100+0x20}
    alert_rule_test:
      - {eval_time: 29m, alertname: BilberryDiskSpaceLow, exp_alerts: []}
      - eval_time: 30m
        alertname: BilberryDiskSpaceLow
        exp_alerts:
          - exp_labels: {severity: warning, job: bilberry, instance: node1}
            exp_annotations:
              summary: The disk of node1 cannot hold a log of max_log_bytes.
              runbook: docs/operate/runbook.md#bilberrydiskspacelow
  - interval: 1m
    input_series:
      - {series: 'bilberry_copies_quarantined{job="bilberry",instance="node1"}', values: 0 0 1}
    alert_rule_test:
      - {eval_time: 1m, alertname: BilberryCopyQuarantined, exp_alerts: []}
      - eval_time: 2m
        alertname: BilberryCopyQuarantined
        exp_alerts:
          - exp_labels: {severity: warning, job: bilberry, instance: node1}
            exp_annotations:
              summary: node1 holds commits that no backup has.
              runbook: docs/operate/runbook.md#bilberrycopyquarantined
  - interval: 1m
    input_series:
      - {series: 'bilberry_ready{job="bilberry",instance="starting"}', values: 0+0x40}
      - {series: 'bilberry_log_replicas_connected{job="bilberry",instance="starting"}', values: 0+0x40}
      - {series: 'bilberry_log_replicas_expected{job="bilberry",instance="starting"}', values: 2+0x40}
      - {series: 'bilberry_ready{job="bilberry",instance="node1"}', values: 1+0x40}
      - {series: 'bilberry_log_replicas_connected{job="bilberry",instance="node1"}', values: 2+0x19 1+0x20}
      - {series: 'bilberry_log_replicas_expected{job="bilberry",instance="node1"}', values: 2+0x19 2+0x20}
    alert_rule_test:
      - {eval_time: 21m, alertname: BilberryReplicaMissing, exp_alerts: []}
      - eval_time: 22m
        alertname: BilberryReplicaMissing
        exp_alerts:
          - exp_labels: {severity: warning, job: bilberry, instance: node1}
            exp_annotations:
              summary: The log of node1 has fewer replicas than log_replicas.
              runbook: docs/operate/runbook.md#bilberryreplicamissing
  - interval: 1m
    input_series:
      - {series: 'bilberry_clock_error_seconds{job="bilberry",instance="node1"}', values: 2+0x19 -3+0x20}
    alert_rule_test:
      - {eval_time: 24m, alertname: BilberryClockWrong, exp_alerts: []}
      - eval_time: 25m
        alertname: BilberryClockWrong
        exp_alerts:
          - exp_labels: {severity: warning, job: bilberry, instance: node1}
            exp_annotations:
              summary: The clock of node1 is wrong by over 2 s.
              runbook: docs/operate/runbook.md#bilberryclockwrong
  - interval: 1m
    input_series:
      - {series: 'bilberry_clock_uncertainty_seconds{job="bilberry",instance="node1"}', values: 0+0x19 3+0x20}
    alert_rule_test:
      - {eval_time: 24m, alertname: BilberryCommitTimesUncertain, exp_alerts: []}
      - eval_time: 25m
        alertname: BilberryCommitTimesUncertain
        exp_alerts:
          - exp_labels: {severity: warning, job: bilberry, instance: node1}
            exp_annotations:
              summary: Commit times on node1 are uncertain, so restores by timestamp may be refused.
              runbook: docs/operate/runbook.md#bilberrycommittimesuncertain
  - interval: 1m
    input_series:
      - {series: 'bilberry_mirror_lag_seconds{job="bilberry-mirror",instance="mirror1"}', values: 60+0x19 61+0x20}
    alert_rule_test:
      - {eval_time: 24m, alertname: BilberryMirrorLagHigh, exp_alerts: []}
      - eval_time: 25m
        alertname: BilberryMirrorLagHigh
        exp_alerts:
          - exp_labels: {severity: warning, job: bilberry-mirror, instance: mirror1}
            exp_annotations:
              summary: The mirror process mirror1 is down or over 60 s behind.
              runbook: docs/operate/runbook.md#bilberrymirrorlaghigh
  - interval: 1m
    input_series:
      - {series: 'up{job="bilberry-mirror",instance="mirror1"}', values: 1+0x19 0+0x20}
    alert_rule_test:
      - {eval_time: 24m, alertname: BilberryMirrorLagHigh, exp_alerts: []}
      - eval_time: 25m
        alertname: BilberryMirrorLagHigh
        exp_alerts:
          - exp_labels: {severity: warning, job: bilberry-mirror, instance: mirror1}
            exp_annotations:
              summary: The mirror process mirror1 is down or over 60 s behind.
              runbook: docs/operate/runbook.md#bilberrymirrorlaghigh
  - interval: 1m
    input_series:
      - {series: 'bilberry_mirror_outdated_tenants{job="bilberry-mirror",instance="mirror1",state="source_behind"}', values: 0+0x19 1+0x20}
    alert_rule_test:
      - {eval_time: 20m, alertname: BilberryMirrorSourceLost, exp_alerts: []}
      - eval_time: 21m
        alertname: BilberryMirrorSourceLost
        exp_alerts:
          - exp_labels: {severity: critical, job: bilberry-mirror, instance: mirror1, state: source_behind}
            exp_annotations:
              summary: The source of mirror1 has lost points that only the mirror has.
              runbook: docs/operate/runbook.md#bilberrymirrorsourcelost
  - interval: 1m
    input_series:
      - {series: 'bilberry_mirror_branches{job="bilberry-mirror",instance="mirror1"}', values: 2+0x79 3+0x20}
    alert_rule_test:
      - {eval_time: 80m, alertname: BilberryMirrorSourceLost, exp_alerts: []}
      - eval_time: 81m
        alertname: BilberryMirrorSourceLost
        exp_alerts:
          - exp_labels: {severity: critical, job: bilberry-mirror, instance: mirror1}
            exp_annotations:
              summary: The source of mirror1 has lost points that only the mirror has.
              runbook: docs/operate/runbook.md#bilberrymirrorsourcelost
  - interval: 1m
    input_series:
      - {series: 'bilberry_mirror_damaged_objects{job="bilberry-mirror",instance="mirror1"}', values: 0+0x19 1+0x20}
    alert_rule_test:
      - {eval_time: 24m, alertname: BilberryMirrorDamaged, exp_alerts: []}
      - eval_time: 25m
        alertname: BilberryMirrorDamaged
        exp_alerts:
          - exp_labels: {severity: warning, job: bilberry-mirror, instance: mirror1}
            exp_annotations:
              summary: The scrub of mirror1 cannot repair an object, or is a day overdue.
              runbook: docs/operate/runbook.md#bilberrymirrordamaged
  - interval: 1m
    input_series:
      - {series: 'bilberry_mirror_scrub_delay_seconds{job="bilberry-mirror",instance="mirror1"}', values: 86400+0x19 86401+0x20}
    alert_rule_test:
      - {eval_time: 24m, alertname: BilberryMirrorDamaged, exp_alerts: []}
      - eval_time: 25m
        alertname: BilberryMirrorDamaged
        exp_alerts:
          - exp_labels: {severity: warning, job: bilberry-mirror, instance: mirror1}
            exp_annotations:
              summary: The scrub of mirror1 cannot repair an object, or is a day overdue.
              runbook: docs/operate/runbook.md#bilberrymirrordamaged
