# Prometheus alert rules. They expect every `bilberry agent` to be scraped under the job name "bilberry-agent".
groups:
  - name: bilberry-agent
    rules:
      - alert: BilberryAgentDown
        expr: up{job="bilberry-agent"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The agent on {{ $labels.instance }} does not answer scrapes."
          runbook: docs/use/agent.md#monitoring
      - alert: BilberryAgentLagHigh
        expr: bilberry_agent_lag_seconds > 60
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "A file on {{ $labels.instance }} has commits that were not published within 60 s."
          runbook: docs/use/agent.md#monitoring
      - alert: BilberryAgentFileFailed
        expr: sum without (state) (bilberry_agent_files{state="failed"}) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "A file on {{ $labels.instance }} is not being backed up."
          runbook: docs/use/agent.md#monitoring
      - alert: BilberryAgentSpoolFilling
        expr: bilberry_agent_spool_bytes / bilberry_agent_spool_limit_bytes > 0.5
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The spool on {{ $labels.instance }} is more than half full."
          runbook: docs/use/agent.md#monitoring
      - alert: BilberryAgentWritesRefused
        expr: bilberry_agent_blocked_files > 0
        labels: {severity: critical}
        annotations:
          summary: "A file on {{ $labels.instance }} refuses writes because the spool is full."
          runbook: docs/use/agent.md#monitoring
      - alert: BilberryAgentResyncsFrequent
        expr: changes(bilberry_agent_resyncs_total[1h]) >= 5
        labels: {severity: warning}
        annotations:
          summary: "Files on {{ $labels.instance }} keep getting uncaptured periods."
          runbook: docs/use/agent.md#monitoring
