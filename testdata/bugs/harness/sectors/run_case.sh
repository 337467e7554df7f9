#!/usr/bin/env bash
# Usage: run_case.sh CHECKOUT DRIVER [OLD_REVISION]. Adds the CLI, and sqlnode of OLD_REVISION, to harness/storage.
set -uo pipefail
checkout=$(realpath -e "$1") && EXECUTABLE_DIRECTORY=$(mktemp -d) || exit 3
export EXECUTABLE_DIRECTORY
trap 'rm -rf "$EXECUTABLE_DIRECTORY"' EXIT
bugs_directory=$(dirname "$(realpath "$0")")/../..
go build -C "$checkout" -o "$EXECUTABLE_DIRECTORY/callkernel" ./cmd/callkernel || exit 3
if [ $# -eq 3 ]; then
	"$bugs_directory/harness/remaining/build.sh" "$checkout" "$3" "$EXECUTABLE_DIRECTORY/sqlnode-old" "$bugs_directory/harness/storage/main.go" || exit 3
fi
"$bugs_directory/harness/storage/run_case.sh" "$checkout" "$2"
