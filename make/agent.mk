.PHONY: install-better-sqlite3 test-agent test-agent-long measure-cutover

AGENT_SEED_COUNT ?= 20
CUTOVER_MB ?= 400

# The driver is compiled with the headers of the installed Node.js, so that only the npm registry is needed.
install-better-sqlite3:
	cd internal/testsupport/stocksqlite && { test -f node_modules/better-sqlite3/build/Release/better_sqlite3.node || \
		npm_config_build_from_source=true npm_config_nodedir="$$(node -p 'path.resolve(process.execPath, "../..")')" npm ci; }

test-agent: install-better-sqlite3 ## Test the agent with better-sqlite3 too (needs Node.js with its headers, and a C++ compiler)
	BILBERRY_TEST_JAVASCRIPT=1 $(GO) test ./internal/sqlite/walreader ./test/agent -count=1 -run '/better-sqlite3'

test-agent-long: install-better-sqlite3 ## Compare every txid with the writer's record under faults, for AGENT_SEED_COUNT seeds
	for seed in $$(seq $(AGENT_SEED_COUNT)); do \
		BILBERRY_TEST_JAVASCRIPT=1 BILBERRY_AGENT_SEED=$$seed BILBERRY_AGENT_SESSIONS=200 $(GO) test ./test/agent -count=1 \
			-run 'TestCaptureMatchesEveryCommit|TestKilledAgentSkipsNoCommitSilently|TestRandomApplicationsGiveOnlyStatesOfTheFile' || exit; \
	done

measure-cutover: ## Measure how long a cutover pauses writes, for a database of CUTOVER_MB (needs twice that on disk)
	$(GO) test ./test/agent -count=1 -v -timeout 1h -run TestCutoverPause -cutover-mb $(CUTOVER_MB)
