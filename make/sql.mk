.PHONY: test-clients test-sql-long bench-sql

test-sql-long: ## Compare the engine with stock SQLite on 1,000 seeds of random SQL, and cross 1 GiB
	BILBERRY_SQL_SEEDS=1000 BILBERRY_SQL_LARGE=1 $(GO) test ./internal/sqlite/engine -count=1 -timeout 2h

bench-sql: ## Measure the engine against stock WAL mode, and the Hrana request path
	$(GO) test -p 1 ./internal/sqlite/engine ./internal/server/hrana -run NONE -bench . -benchtime 30000x

test-clients: ## Run the Go and JavaScript libSQL drivers, Drizzle and Prisma against a cluster (needs Node.js)
	cd test/clients/js && npm ci
	BILBERRY_TEST_JAVASCRIPT=1 $(GO) test ./test/clients -count=1
