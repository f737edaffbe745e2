GO ?= go
# The test cache cannot see the executable that cluster tests build, hence -count=1.
TEST_FLAGS ?= -count=1 -timeout 75m

.DEFAULT_GOAL := build
.PHONY: build test test-race lint help

build: ## Build ./bilberry
	$(GO) build -o bilberry ./cmd/bilberry

test: ## Run the tests
	$(GO) test $(TEST_FLAGS) $(filter-out %/test/lifecycle,$(shell $(GO) list ./...))
	$(MAKE) test-scenarios test-seeds

# Each package uses several cores. All at once, they starve the tests with real timeouts, such as a node's probes.
test-race: ## Run the tests of the internal packages with the race detector (needs a C compiler)
	$(GO) test -race -p 6 $(TEST_FLAGS) ./internal/...

lint: ## Run go vet and golangci-lint
	$(GO) vet ./...
	golangci-lint run

help: ## List the targets
	@awk -F ':.*## ' '/^[a-zA-Z0-9_-]+:.*## / {printf "%-24s %s\n", $$1, $$2}' $(MAKEFILE_LIST)

include $(wildcard make/*.mk)
