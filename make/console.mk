.PHONY: lint-console console-screenshots bench-console bench-console-undo

lint-console: ## Type-check the console's JavaScript (needs Node.js)
	cd internal/server/console/web && npm ci && npx tsc

console-screenshots: ## Run the browser tests and save their screenshots in dist/screenshots (needs Chromium)
	mkdir -p dist/screenshots
	$(GO) test -count=1 ./test/console -screenshots "$(CURDIR)/dist/screenshots"

FLEET_TENANTS ?= 20000

bench-console: ## Time the console, the CLI and /metrics with FLEET_TENANTS real tenants on 8 nodes (needs Chromium)
	mkdir -p dist/screenshots
	$(GO) test -count=1 -timeout 1h -v ./test/console -run TestLargeFleet -fleet-tenants $(FLEET_TENANTS) -screenshots "$(CURDIR)/dist/screenshots"

bench-console-undo: ## Time finding and reverting a mistake among 100,000 commits in the console (needs Chromium)
	$(GO) test -count=1 -timeout 1h -v ./test/console -run TestLargeHistory -history-commits 100000
