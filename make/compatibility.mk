.PHONY: compatibility-fixture

compatibility-fixture: ## Record the current formats in test/compatibility/testdata/FIXTURE; never replace a released one
	$(if $(FIXTURE),,$(error FIXTURE is required, for example FIXTURE=v5))
	$(GO) test -count=1 ./test/compatibility -run TestGenerateFixture -generate "$(FIXTURE)"
	$(GO) test -count=1 ./test/compatibility

# Releases 0.1 to 0.5, as in test/compatibility/stopped_upgrade_test.go.
RELEASED_BINARIES := $(addprefix bin/_releases/bilberry-,a0e669e 8b00272 ad6a748 e1eab94 dbd7b3a6)

.PHONY: test-upgrade
test-upgrade: $(RELEASED_BINARIES) ## Upgrade clusters under load: node by node from 0.4 and 0.5, and from every release after a stop or a kill
	$(GO) test $(TEST_FLAGS) -v ./test/compatibility -run 'UpgradesNodeByNode|OfEachRelease|BesideARelease' -releases "$(CURDIR)/bin/_releases"

bin/_releases/bilberry-%:
	rm -rf $@.source && mkdir -p $@.source
	git archive $* | tar -x -C $@.source
	$(GO) build -C $@.source -buildvcs=false -o ../$(@F) ./cmd/bilberry
	rm -rf $@.source
