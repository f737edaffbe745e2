GO ?= go
# The test cache cannot see the executable that cluster tests build, hence -count=1.
TEST_FLAGS ?= -count=1 -timeout 75m

.DEFAULT_GOAL := build
.PHONY: build test test-packages test-race lint help

build: ## Build ./bilberry
	$(GO) build -o bilberry ./cmd/bilberry

# Tests with real timeouts fail on a saturated machine. So few of them run at once, the fault campaign runs alone,
# and the scenarios, whose time is simulated, get only the CPU time that the others leave.
test: test-seeds ## Run the tests
	$(MAKE) --jobs 2 --keep-going test-packages test-scenarios SCENARIO_PREFIX='nice -n 19'
	$(GO) test $(TEST_FLAGS) ./test/campaign

test-packages:
	$(GO) test -p 4 $(TEST_FLAGS) ./cmd/... ./internal/...
	$(GO) test -p 2 $(TEST_FLAGS) $(filter-out %/test/lifecycle %/test/campaign,$(shell $(GO) list ./test/...))

# The two packages that take longest use few cores, so they start first.
test-race: ## Run the tests of the internal packages with the race detector (needs a C compiler)
	$(GO) test -race -p 4 $(TEST_FLAGS) ./internal/sqlite/undo ./internal/sqlite/rowdiff ./internal/...

lint: ## Run go vet and golangci-lint
	$(GO) vet ./...
	golangci-lint run

help: ## List the targets
	@awk -F ':.*## ' '/^[a-zA-Z0-9_-]+:.*## / {printf "%-24s %s\n", $$1, $$2}' $(MAKEFILE_LIST)

include $(wildcard make/*.mk)
