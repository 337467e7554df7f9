#!/usr/bin/env bash
# Usage: run_case.sh CHECKOUT SCENARIO. Runs the function SCENARIO of scenarios.py, which attempts an operation that would give a shard
# or a name to another database. Exits with 0 if that is refused without loss, with 1 if not, and with 3 after a harness error.
set -uo pipefail
[[ $# -eq 2 && -f $1/go.mod ]] || { echo "usage: run.sh CHECKOUT" >&2; exit 3; }
checkout=$(realpath "$1")
harness_directory=$(dirname "$(realpath "$0")")
build=$harness_directory/../../harness/remaining/build.sh
scratch_directory=$(mktemp -d) || exit 3
trap 'rm -rf "$scratch_directory"' EXIT
cd "$scratch_directory" || exit 3
go build -C "$checkout" -o "$scratch_directory/callkernel" ./cmd/callkernel || exit 3
"$build" "$checkout" "" node "$harness_directory"/{node,instance_calls}.go || exit 3
if [[ $2 == upgrade_* ]]; then "$build" "$checkout" b445def9 old-node "$harness_directory/node.go" || exit 3; fi
python3 -B "$harness_directory/scenarios.py" "$2"
case $? in
0) exit 0 ;;
10) exit 1 ;;
*) exit 3 ;;
esac
