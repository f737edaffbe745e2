VERSION ?= $(shell git describe --tags --match 'v*' --always --dirty 2>/dev/null || echo unknown)
# Expanded once, so that a change of the work tree during the build cannot give the archives different names.
VERSION := $(VERSION)
DIST_ARCHITECTURES ?= amd64 arm64
DIST_DIRECTORY ?= dist

.PHONY: demo dist test-install check-vulnerabilities

demo: build ## Start a cluster, drop a table, and fork to the second before
	@scripts/demo.sh "$(CURDIR)/bilberry"

dist: $(addprefix dist-linux-,$(DIST_ARCHITECTURES)) ## Build release archives of static binaries in dist/
	cd "$(DIST_DIRECTORY)" && sha256sum bilberry-$(VERSION)-*.tar.gz > SHA256SUMS

dist-linux-%: NAME = bilberry-$(VERSION)-linux-$*
dist-linux-%:
	rm -rf "$(DIST_DIRECTORY)/$(NAME)"
	CGO_ENABLED=0 GOOS=linux GOARCH=$* $(GO) build -trimpath -ldflags '-s -w -X main.version=$(VERSION)' \
		-o "$(DIST_DIRECTORY)/$(NAME)/bilberry" ./cmd/bilberry
	cp -R --parents README.md CHANGELOG.md deploy docs journal scripts internal/server/api/openapi.yaml $$(find internal -name doc.go) "$(DIST_DIRECTORY)/$(NAME)/"
	tar -C "$(DIST_DIRECTORY)" --owner=0 --group=0 -czf "$(DIST_DIRECTORY)/$(NAME).tar.gz" $(NAME)
	rm -rf "$(DIST_DIRECTORY)/$(NAME)"

test-install: ## Run a TLS cluster from the release archive and from a clone, on the emulator and on BILBERRY_TEST_S3_URL
	$(GO) test $(TEST_FLAGS) -v ./test/install -install

check-vulnerabilities: ## Run govulncheck; needs access to vuln.go.dev, so CI does not run it
	$(GO) run golang.org/x/vuln/cmd/govulncheck@v1.10.0 ./...
