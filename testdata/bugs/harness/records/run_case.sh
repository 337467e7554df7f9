#!/usr/bin/env bash
# Usage: run_case.sh CHECKOUT CASE_DIRECTORY
# Builds the callkernel command, and the node of the workflows harness with operations.go and CASE_DIRECTORY/scenario.go.
# Runs CASE_DIRECTORY/drive.py. Exits with 0 if the actual value is the expected one, 1 if it differs, and 3 for a harness error.
set -uo pipefail
[[ $# -ge 2 && -f $1/go.mod ]] || { echo "usage: run.sh CHECKOUT" >&2; exit 3; }
checkout=$(realpath "$1")
case_directory=$(realpath "$2")
harness_directory=$(dirname "$(realpath "$0")")
workflows_directory=$harness_directory/../../harness/workflows
scratch_directory=$(mktemp -d) || exit 3
trap 'rm -rf "$scratch_directory"' EXIT
go build -C "$checkout" -o "$scratch_directory/callkernel" ./cmd/callkernel || exit 3
cd "$scratch_directory" || exit 3
cp "$workflows_directory/main.go" "$harness_directory/operations.go" "$case_directory/scenario.go" "$checkout/go.sum" . || exit 3
sed 's|^module .*|module workflownode|' "$checkout/go.mod" >go.mod
go mod edit -require github.com/gulmarfreight/callkernel@v0.0.0 -replace "github.com/gulmarfreight/callkernel=$checkout" || exit 3
go build -mod=mod -o workflownode-1 main.go operations.go scenario.go || exit 3
PYTHONPATH=$harness_directory:$workflows_directory python3 -B "$case_directory/drive.py"
case $? in
0) exit 0 ;;
10) exit 1 ;;
*) exit 3 ;;
esac
