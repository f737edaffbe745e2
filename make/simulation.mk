.PHONY: build-simulation test-seeds simulate-nodes replay-seed test-replay

SIMULATION_BINARY ?= bin/simulation.test

build-simulation: ## Build SIMULATION_BINARY, in which every seed of the whole-node simulation replays exactly
	@$(GO) run ./internal/tools/simulation/replay/generate .tools/replay
	@$(GO) test -c -o $(SIMULATION_BINARY) -overlay .tools/replay/overlay.json -tags replay -vet=off \
		./internal/tools/simulation

test-seeds: build-simulation ## Simulate seeds 1 to 200, with the same result in every run of one commit
	$(SIMULATION_BINARY) -test.v -test.run='^TestSeeds$$' $(SIMULATION_FLAGS)

simulate-nodes: build-simulation ## Simulate 20,000 seeds: about 27 hours of CPU time (SIMULATION_FLAGS selects others)
	$(SIMULATION_BINARY) -test.v -test.run='^TestSeeds$$' -seeds 20000 $(SIMULATION_FLAGS)

replay-seed: build-simulation ## Print the trace of SEED, which is the same in every run of one commit
	$(if $(SEED),,$(error SEED is required, for example SEED=17))
	@GOMAXPROCS=1 $(SIMULATION_BINARY) -test.run='^TestOneSeed$$' -seed $(SEED) $(SIMULATION_FLAGS)

test-replay: build-simulation ## Run 20 seeds three times each, and compare their traces
	$(SIMULATION_BINARY) -test.run='^TestSeedsReplayExactly$$' -seeds 20 $(SIMULATION_FLAGS)
