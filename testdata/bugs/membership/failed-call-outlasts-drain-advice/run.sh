#!/usr/bin/env bash
# Usage: [CONTROL=1] run.sh CHECKOUT. Exit status: 0 passed, 1 the bug exists, 3 harness error.
# Runs harness/procedures with -retention as IdempotencyKeyRetention too.
case_directory=$(dirname "$(realpath "$0")")
harness_directory=$(mktemp -d) || exit 3
trap 'rm -rf "$harness_directory"' EXIT
cp "$case_directory"/../../harness/procedures/* "$harness_directory" &&
	sed -i 's/Retention: \*retention/&, IdempotencyKeyRetention: *retention/' "$harness_directory/node.go" || exit 3
"$harness_directory/run.sh" "${1:-}" "$case_directory/case.py"
