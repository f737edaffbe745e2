.PHONY: test-pagestore-long bench-pages

test-pagestore-long: ## Run the page store's model and power-loss tests with many seeds and all page sizes
	BILBERRY_PAGESTORE_LONG=1 $(GO) test -count=1 -timeout 1h ./internal/sqlite/pagestore -rapid.checks 1000

bench-pages: ## Measure patch sizes on SQLite pages, commit cost and latency during checkpoints
	$(GO) test -p 1 -run '^$$' -bench . ./internal/format/patch ./internal/sqlite/pagestore
