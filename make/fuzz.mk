FUZZTIME ?= 10s
FUZZ_DIRECTORIES ?= cmd internal

.PHONY: fuzz
fuzz: ## Run every fuzz target for FUZZTIME each, with FUZZ_FLAGS
	@status=0; \
	for match in $$(grep -rEo --include '*_test.go' '^func Fuzz\w+' $(FUZZ_DIRECTORIES) | sed 's/func //' | sort); do \
		echo "$$match"; \
		$(GO) test "./$${match%/*}" -run '^$$' -fuzz "^$${match#*:}\$$" -fuzztime $(FUZZTIME) -fuzzminimizetime 100x $(FUZZ_FLAGS) || status=1; \
	done; \
	exit $$status
