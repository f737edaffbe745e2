.PHONY: simulate-nodes

simulate-nodes: ## Run the whole-node simulation on 20,000 seeds: about 14 hours of CPU time (SIMULATION_FLAGS selects others)
	$(GO) test -count=1 -timeout=0 -v -run='^TestSeeds$$' ./internal/tools/simulation -seeds 20000 $(SIMULATION_FLAGS)
