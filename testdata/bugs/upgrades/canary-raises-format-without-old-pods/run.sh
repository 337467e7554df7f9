#!/usr/bin/env bash
# Usage: run.sh CHECKOUT. Exit code: 1 while the bug exists; 0 once it is fixed, or with CONTROL=1; 3 for a harness error.
case_directory=$(dirname "$(realpath "$0")")
harness_directory=$case_directory/../../harness/membership
build_directory=$(mktemp -d) || exit 3
trap 'rm -rf "$build_directory"' EXIT
export OLD_EXECUTABLE=$build_directory/node
"$case_directory/../../harness/remaining/build.sh" "${1:-}" b445def9 "$OLD_EXECUTABLE" "$harness_directory/main.go" || exit 3
export OLD_CLI=$build_directory/callkernel
mkdir "$build_directory/source" && git -C "$1" archive b445def9 | tar -x -C "$build_directory/source" || exit 3
go build -C "$build_directory/source" -trimpath -o "$OLD_CLI" ./cmd/callkernel || exit 3
"$harness_directory/run_case.sh" "$1" "$case_directory/case.py"
