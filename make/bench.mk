.PHONY: bench bench-all

BENCH_SCENARIOS := one-server workloads during-snapshot bulk cpu-starvation outage restart machine-loss restore worst-point fork idle throughput

bench: build ## Run the one-server benchmark, with BENCH_FLAGS
	./bilberry bench $(BENCH_FLAGS)

bench-all: build ## Run every single-machine benchmark scenario, with BENCH_FLAGS
	for scenario in $(BENCH_SCENARIOS); do ./bilberry bench $$scenario $(BENCH_FLAGS) || exit; done
