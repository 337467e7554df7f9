#!/usr/bin/env bash
# Usage: [CONTROL=1] run.sh CHECKOUT. Exit status: 0 passed, 1 the bug exists, 3 harness error.
case_directory=$(dirname "$(realpath "$0")")
harness_directory=$(mktemp -d) || exit 3
trap 'rm -rf "$harness_directory"' EXIT
cp "$case_directory"/../../harness/{procedures/*,upgrades/restore.py} "$harness_directory" && cp "$case_directory/node.go" "$harness_directory" || exit 3
"$harness_directory/run.sh" "${1:-}" "$case_directory/case.py"
