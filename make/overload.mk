.PHONY: test-overload

SCENARIO ?= .

# SCENARIO is a -run pattern, such as SlowReaders/pipeline. OVERLOAD_FLAGS may name another executable: -binary FILE.
test-overload: ## Overload a node with 2 cores and 4 GB, and measure its quiet tenants (needs root and 5 idle cores)
	$(GO) test -count=1 -timeout 2h -v ./test/overload -run '$(SCENARIO)' -overload $(OVERLOAD_FLAGS)
