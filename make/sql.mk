.PHONY: test-clients test-sql-differential bench-sql

test-sql-differential: ## Compare the engine with stock SQLite on 1,000 seeds of random SQL
	BILBERRY_SQL_SEEDS=1000 go test ./internal/engine -count=1 -timeout 2h -run TestBytesMatchStockSQLite

bench-sql: ## Measure the engine against stock WAL mode, and the Hrana request path
	go test -p 1 ./internal/engine ./internal/hrana -run NONE -bench . -benchtime 50000x

test-clients: ## Run the Go and JavaScript libSQL drivers against a cluster (needs Node.js)
	cd test/clients/js && npm ci
	BILBERRY_TEST_JAVASCRIPT=1 go test ./test/clients -count=1
