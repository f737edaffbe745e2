# Run with `make test-alerts`. Each series is healthy for 20 minutes, then just past the threshold.
rule_files: [agent_alerts.yaml]
evaluation_interval: 1m
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="bilberry-agent",instance="app1"}', values: 1+0x19 0+0x20}
    alert_rule_test:
      - {eval_time: 20m, alertname: BilberryAgentDown, exp_alerts: []}
      - eval_time: 21m
        alertname: BilberryAgentDown
        exp_alerts:
          - exp_labels: {severity: critical, job: bilberry-agent, instance: app1}
            exp_annotations:
              summary: The agent on app1 does not answer scrapes.
              runbook: docs/use/agent.md#monitoring
  - interval: 1m
    input_series:
      - {series: 'bilberry_agent_lag_seconds{job="bilberry-agent",instance="app1"}', values: 60+0x19 61+0x20}
    alert_rule_test:
      - {eval_time: 20m, alertname: BilberryAgentLagHigh, exp_alerts: []}
      - eval_time: 21m
        alertname: BilberryAgentLagHigh
        exp_alerts:
          - exp_labels: {severity: critical, job: bilberry-agent, instance: app1}
            exp_annotations:
              summary: A file on app1 has commits that were not published within 60 s.
              runbook: docs/use/agent.md#monitoring
  - interval: 1m
    input_series:
      - {series: 'bilberry_agent_files{state="failed",job="bilberry-agent",instance="app1"}', values: 0+0x19 1+0x20}
      - {series: 'bilberry_agent_files{state="following",job="bilberry-agent",instance="app1"}', values: 9+0x40}
    alert_rule_test:
      - {eval_time: 21m, alertname: BilberryAgentFileFailed, exp_alerts: []}
      - eval_time: 22m
        alertname: BilberryAgentFileFailed
        exp_alerts:
          - exp_labels: {severity: critical, job: bilberry-agent, instance: app1}
            exp_annotations:
              summary: A file on app1 is not being backed up.
              runbook: docs/use/agent.md#monitoring
  - interval: 1m
    input_series:
      - {series: 'bilberry_agent_spool_bytes{job="bilberry-agent",instance="app1"}', values: 50+0x19 51+0x20}
      - {series: 'bilberry_agent_spool_limit_bytes{job="bilberry-agent",instance="app1"}', values: 100+0x40}
    alert_rule_test:
      - {eval_time: 20m, alertname: BilberryAgentSpoolFilling, exp_alerts: []}
      - eval_time: 21m
        alertname: BilberryAgentSpoolFilling
        exp_alerts:
          - exp_labels: {severity: warning, job: bilberry-agent, instance: app1}
            exp_annotations:
              summary: The spool on app1 is more than half full.
              runbook: docs/use/agent.md#monitoring
  - interval: 1m
    input_series:
      - {series: 'bilberry_agent_blocked_files{job="bilberry-agent",instance="app1"}', values: 0+0x19 1+0x20}
    alert_rule_test:
      - {eval_time: 19m, alertname: BilberryAgentWritesRefused, exp_alerts: []}
      - eval_time: 20m
        alertname: BilberryAgentWritesRefused
        exp_alerts:
          - exp_labels: {severity: critical, job: bilberry-agent, instance: app1}
            exp_annotations:
              summary: A file on app1 refuses writes because the spool is full.
              runbook: docs/use/agent.md#monitoring
  - interval: 1m
    input_series:
      - {series: 'bilberry_agent_resyncs_total{job="bilberry-agent",instance="app1"}', values: 0+0x19 1+1x20}
    alert_rule_test:
      - {eval_time: 23m, alertname: BilberryAgentResyncsFrequent, exp_alerts: []}
      - eval_time: 24m
        alertname: BilberryAgentResyncsFrequent
        exp_alerts:
          - exp_labels: {severity: warning, job: bilberry-agent, instance: app1}
            exp_annotations:
              summary: Files on app1 keep getting uncaptured periods.
              runbook: docs/use/agent.md#monitoring
