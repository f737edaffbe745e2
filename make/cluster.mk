.PHONY: test-random-sql test-undo

test-random-sql: ## Restore every txid of 12,000 random transactions with a fresh seed
	$(GO) test -count=1 -timeout 2h -run TestEveryTransactionOfRandomSQL ./test/cluster -sql-transactions 500 -sql-seed $(shell date +%s)

test-undo: ## Revert commits and restore tables in 300 random histories
	$(GO) test -count=1 -timeout 2h ./internal/sqlite/undo -undo.seeds 300
