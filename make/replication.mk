.PHONY: simulate
simulate: ## Run the replication simulation on 100,000 seeds (BILBERRY_SIMULATION_FIRST_SEED selects others)
	BILBERRY_SIMULATION_SEEDS=100000 GOGC=2000 go test -count=1 -timeout=3h -v -run=TestSeedsPreserveSafetyAndLiveness ./internal/log/replication/simulation
