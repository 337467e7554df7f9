VERSION ?= $(shell git describe --tags --match 'v*' --always --dirty 2>/dev/null || echo unknown)
PLATFORMS ?= linux-amd64 linux-arm64 darwin-amd64 darwin-arm64
SEEDS ?= 1000

LINTER_VERSION := v2.15.0
LINTER := bin/golangci-lint-$(LINTER_VERSION)

.PHONY: help test race lint sim bench dist

help: ## List the targets
	@awk -F ':.*## ' '/^[a-z-]+:.*## / { printf "%-8s %s\n", $$1, $$2 }' $(MAKEFILE_LIST)

test: ## Run the tests
	go test -timeout 20m ./...

race: ## Run the short tests with the race detector
	go test -race -short -parallel 8 -timeout 40m ./...

lint: $(LINTER) ## Run golangci-lint, installing it into ./bin first
	$(LINTER) run ./...
	cd sqllibraries && ../$(LINTER) run ./...

sim: ## Run the deterministic simulator on SEEDS seeds
	go run ./cmd/testbed sim --seeds $(SEEDS)

bench: ## Run the dense, sparse and latency benchmarks
	go run ./cmd/testbed bench dense
	go run ./cmd/testbed bench sparse
	go run ./cmd/testbed bench latency

dist: $(PLATFORMS:%=dist-%) ## Build an archive of static binaries in ./dist for each of PLATFORMS

dist-%: ARCHIVE = callkernel-$(VERSION)-$*
dist-%:
	CGO_ENABLED=0 GOOS=$(word 1,$(subst -, ,$*)) GOARCH=$(word 2,$(subst -, ,$*)) \
		go build -trimpath -ldflags '-s -w -X main.version=$(VERSION)' -o dist/$(ARCHIVE)/ ./cmd/callkernel ./cmd/testbed
	cp README.md $(wildcard LICENSE*) dist/$(ARCHIVE)/
	tar -C dist -czf dist/$(ARCHIVE).tar.gz $(ARCHIVE)
	rm -r dist/$(ARCHIVE)

$(LINTER):
	GOBIN='$(CURDIR)/bin' go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(LINTER_VERSION)
	mv bin/golangci-lint $@
