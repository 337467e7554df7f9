#!/usr/bin/env bash
# Usage: run.sh CHECKOUT. Exit code: 1 while the bug exists; 0 once it is fixed, or with CONTROL=1; 3 for a harness error.
case_directory=$(dirname "$(realpath "$0")")
harness_directory=$case_directory/../../membership/harness
build_directory=$(mktemp -d) || exit 3
trap 'rm -rf "$build_directory"' EXIT
export OLD_EXECUTABLE=$build_directory/node
"$case_directory/../../remaining/harness/build.sh" "${1:-}" 0579392 "$OLD_EXECUTABLE" "$harness_directory/main.go" || exit 3
"$harness_directory/run_case.sh" "$1" "$case_directory/case.py"
