.PHONY: test-alerts
test-alerts: ## Test the Prometheus alert rules (needs promtool)
	promtool check rules deploy/prometheus/alerts.yaml deploy/prometheus/agent_alerts.yaml
	promtool test rules deploy/prometheus/alerts_test.yaml deploy/prometheus/agent_alerts_test.yaml
