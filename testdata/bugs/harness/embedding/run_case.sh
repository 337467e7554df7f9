#!/usr/bin/env bash
# Usage: run_case.sh CHECKOUT SCRIPT
# Builds main.go and the CLI against CHECKOUT, and runs the Python SCRIPT.
# Exits with 0 if the actual value is the expected one, 1 if it differs, and 3 for a harness error.
set -uo pipefail
[[ $# -ge 2 && -f $1/go.mod ]] || { echo "usage: run.sh CHECKOUT" >&2; exit 3; }
checkout=$(realpath "$1")
script=$(realpath "$2")
harness_directory=$(dirname "$(realpath "$0")")
scratch_directory=$(mktemp -d) || exit 3
trap 'rm -rf "$scratch_directory"' EXIT
cd "$scratch_directory" || exit 3
cp "$harness_directory/main.go" "$checkout/go.sum" . || exit 3
sed 's|^module .*|module embeddingnode|' "$checkout/go.mod" >go.mod
go mod edit -require github.com/gulmarfreight/callkernel@v0.0.0 -replace "github.com/gulmarfreight/callkernel=$checkout" || exit 3
go build -mod=mod -o embeddingnode main.go || exit 3
go build -C "$checkout" -o "$scratch_directory/callkernel" ./cmd/callkernel || exit 3
PYTHONPATH=$harness_directory:$harness_directory/../../harness/workflows python3 -B -u "$script"
case $? in
0) exit 0 ;;
10) exit 1 ;;
*) exit 3 ;;
esac
