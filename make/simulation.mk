.PHONY: replay-overlay build-simulation test-scenarios test-seeds simulate-nodes replay-seed test-replay

SIMULATION_BINARY ?= bin/simulation.test
REPLAY_FLAGS := -overlay .tools/replay/overlay.json -tags replay -vet=off
SCENARIO_SEED ?= 1

replay-overlay:
	@$(GO) run ./internal/tools/simulation/replay/generate .tools/replay

build-simulation: replay-overlay ## Build SIMULATION_BINARY, in which every seed of the whole-node simulation replays exactly
	@$(GO) test -c -o $(SIMULATION_BINARY) $(REPLAY_FLAGS) ./internal/tools/simulation

test-scenarios: replay-overlay ## Run test/lifecycle with the schedule of SCENARIO_SEED, and SCENARIO_FLAGS such as -run NAME
	BILBERRY_SCENARIO_SEED=$(SCENARIO_SEED) $(SCENARIO_PREFIX) $(GO) test $(TEST_FLAGS) $(REPLAY_FLAGS) ./test/lifecycle $(SCENARIO_FLAGS)

test-seeds: build-simulation ## Simulate seeds 1 to 200, with the same result in every run of one commit
	$(SIMULATION_BINARY) -test.v -test.run='^TestSeeds$$' $(SIMULATION_FLAGS)

simulate-nodes: build-simulation ## Simulate 20,000 seeds: about 27 hours of CPU time (SIMULATION_FLAGS selects others)
	$(SIMULATION_BINARY) -test.v -test.run='^TestSeeds$$' -seeds 20000 $(SIMULATION_FLAGS)

replay-seed: build-simulation ## Print the trace of SEED, which is the same in every run of one commit
	$(if $(SEED),,$(error SEED is required, for example SEED=17))
	@GOMAXPROCS=1 $(SIMULATION_BINARY) -test.run='^TestOneSeed$$' -seed $(SEED) $(SIMULATION_FLAGS)

test-replay: build-simulation ## Run 20 seeds three times each, and compare their traces
	$(SIMULATION_BINARY) -test.run='^TestSeedsReplayExactly$$' -seeds 20 $(SIMULATION_FLAGS)
