.PHONY: compatibility-fixture

compatibility-fixture: ## Record the current formats in test/compatibility/testdata/FIXTURE; never replace a released one
	$(if $(FIXTURE),,$(error FIXTURE is required, for example FIXTURE=v2))
	$(GO) test -count=1 ./test/compatibility -run TestGenerateFixture -generate "$(FIXTURE)"
	$(GO) test -count=1 ./test/compatibility
