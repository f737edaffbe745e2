.PHONY: test-random-sql

test-random-sql: ## Restore every txid of 12,000 random transactions with a fresh seed
	$(GO) test -count=1 -timeout 2h -run TestEveryTransactionOfRandomSQL ./test/cluster -sql-transactions 500 -sql-seed $(shell date +%s)
