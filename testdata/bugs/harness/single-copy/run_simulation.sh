#!/usr/bin/env bash
# Usage: run_simulation.sh CHECKOUT TEST. Runs the function TEST of simulation_test.go in a separate module, as a user of
# callkerneltest does. Exit status: 0 passed, 1 the bug exists, 3 harness error.
set -uo pipefail
[ $# -eq 2 ] && checkout=$(realpath -e "$1") || exit 3
harness_directory=$(dirname "$(realpath "$0")")
scratch_directory=$(mktemp -d) || exit 3
trap 'rm -rf "$scratch_directory"' EXIT
cd "$scratch_directory" &&
	cp "$harness_directory/simulation_test.go" "$checkout/go.sum" . &&
	sed 's|^module .*|module simulation|' "$checkout/go.mod" >go.mod &&
	go mod edit -require github.com/gulmarfreight/callkernel@v0.0.0 -replace "github.com/gulmarfreight/callkernel=$checkout" || exit 3
go test -mod=mod -v -count=1 -timeout 5m -run "^$2\$" simulation_test.go 2>&1 | tee output
grep -q "^--- PASS: $2 " output && exit 0
grep -q 'BUG: ' output && exit 1
exit 3
