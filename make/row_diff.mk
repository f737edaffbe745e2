.PHONY: test-random-diffs

test-random-diffs: ## Compare 16,000 row diffs of random schemas and SQL with SQLite's result, with fresh seeds
	$(GO) test -count=1 -timeout 2h -run Random ./internal/sqlite/rowdiff -seed-count 1000 -first-seed $(shell date +%s)000
