#!/usr/bin/env bash
# Usage: [OLD_REVISION=COMMIT] run_case.sh CHECKOUT DRIVER SCENARIO
# Builds the callkernel command, and the node of the workflows harness with connectors.go and the Go file SCENARIO. Runs the Python file DRIVER.
# With OLD_REVISION, release 2 of the node is built against that commit.
# Exits with 0 if the actual value is the expected one, 1 if it differs, and 3 for a harness error.
set -uo pipefail
[ $# -eq 3 ] && checkout=$(realpath -e "$1") && driver=$(realpath -e "$2") && scenario=$(realpath -e "$3") || exit 3
harness_directory=$(dirname "$(realpath "$0")")
workflows_directory=$harness_directory/../../harness/workflows
build_script=$harness_directory/../../harness/remaining/build.sh
sources=("$workflows_directory/main.go" "$harness_directory/connectors.go" "$scenario")
scratch_directory=$(mktemp -d) || exit 3
trap 'rm -rf "$scratch_directory"' EXIT
go build -C "$checkout" -o "$scratch_directory/callkernel" ./cmd/callkernel || exit 3
cd "$scratch_directory" && "$build_script" "$checkout" "" workflownode-1 "${sources[@]}" || exit 3
[ -z "${OLD_REVISION:-}" ] || LINKER_FLAGS="-X main.release=2" "$build_script" "$checkout" "$OLD_REVISION" workflownode-2 "${sources[@]}" || exit 3
OLD_RELEASES=${OLD_REVISION:+2} PYTHONPATH=$harness_directory:$workflows_directory:$harness_directory/../../harness/single-copy python3 -B -u "$driver"
case $? in
0) exit 0 ;;
10) exit 1 ;;
*) exit 3 ;;
esac
