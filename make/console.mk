.PHONY: lint-console console-screenshots

lint-console: ## Type-check the console's JavaScript (needs Node.js)
	cd internal/console/web && npm ci && npx tsc

console-screenshots: ## Run the browser tests and save their screenshots in dist/screenshots (needs Chromium)
	mkdir -p dist/screenshots
	$(GO) test -count=1 ./test/console -screenshots "$(CURDIR)/dist/screenshots"
