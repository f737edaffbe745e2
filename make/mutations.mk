.PHONY: test-mutations

MUTATION ?= .

# MUTATION is a -run pattern for the names in test/mutations/testdata.
test-mutations: ## Plant each bug of test/mutations, and report which test and how many seeds catch it (MUTATION_FLAGS)
	$(GO) test -count=1 -timeout=0 -v ./test/mutations -run 'PlantedBug/$(MUTATION)' -mutations $(MUTATION_FLAGS)
