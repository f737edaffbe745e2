.PHONY: test-conformance test-external-cluster test-external-mirror simulate-register bench-store

test-conformance: ## Run the store conformance suite on BILBERRY_TEST_S3_URL
	$(GO) test $(TEST_FLAGS) -run 'Conformance/external|ExternalStore' ./internal/store/objectstore

test-external-cluster: ## Run clusters on BILBERRY_TEST_S3_URL
	$(GO) test $(TEST_FLAGS) -run ExternalStore ./test/cluster

test-external-mirror: ## Mirror, recover, repair and move between two stores; run it under .ci/with-stores
	$(GO) test $(TEST_FLAGS) ./test/mirror \
		-run 'ExternalStores|ProcessThatResumes|DocumentedDrill|RunbookMoves|MirrorOutage|RepairBeside'

simulate-register: ## Run 100,000 seeded fault schedules against the two-copy register
	BILBERRY_REGISTER_SEEDS=100000 $(GO) test -count=1 -timeout 2h -run TestSimulated ./internal/store/register

bench-store: ## Measure the store client against the emulator
	GOGC=1000 $(GO) test -run '^$$' -bench 'Throughput/size=8388608' -benchtime 256x -count 3 ./internal/store/objectstore
	GOGC=1000 $(GO) test -run '^$$' -bench 'Throughput/size=4096|HedgedPut' -benchtime 10000x -count 3 ./internal/store/objectstore
