#!/usr/bin/env bash
# Usage: [CONTROL=1] run.sh CHECKOUT. Exit status: 0 passed, 1 the bug exists, 3 harness error.
[ $# -eq 1 ] || exit 3
case_directory=$(dirname "$(realpath "$0")")
harness_directory=$case_directory/../../harness/single-copy
output_directory=$(mktemp -d) || exit 3
trap 'rm -rf "$output_directory"' EXIT
export CASE_EXECUTABLE=$output_directory/program
"$case_directory/../../harness/remaining/build.sh" "$1" "" "$CASE_EXECUTABLE" "$case_directory/main.go" || exit 3
"$harness_directory/run_case.sh" "$1" "$case_directory/drive.py"
