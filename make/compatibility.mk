.PHONY: compatibility-fixture

compatibility-fixture: ## Record the current formats in test/compatibility/testdata/FIXTURE; never replace a released one
	$(if $(FIXTURE),,$(error FIXTURE is required, for example FIXTURE=v5))
	$(GO) test -count=1 ./test/compatibility -run TestGenerateFixture -generate "$(FIXTURE)"
	$(GO) test -count=1 ./test/compatibility

# The second and the third release.
RELEASED_COMMIT ?= 8b00272 ad6a748

.PHONY: test-upgrade
test-upgrade: ## Upgrade a cluster node by node under load, from each commit of this repository in RELEASED_COMMIT
	for commit in $(RELEASED_COMMIT); do $(MAKE) test-upgrade-from-$$commit || exit; done

test-upgrade-from-%:
	rm -rf bin/_released && mkdir -p bin/_released
	git archive $* | tar -x -C bin/_released
	$(GO) build -C bin/_released -o ../bilberry-released ./cmd/bilberry
	rm -rf bin/_released
	$(GO) test $(TEST_FLAGS) -v ./test/compatibility -run UpgradesNodeByNode -released-binary "$(CURDIR)/bin/bilberry-released"
