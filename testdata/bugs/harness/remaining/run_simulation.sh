#!/usr/bin/env bash
# Usage: [CONTROL=1] run_simulation.sh CHECKOUT SOURCE. Exit status: 0 passed, 1 the bug exists, 3 harness error.
# Runs TestKnownIssue of the Go file SOURCE as a test of the simulator's package. A failure counts as the bug only if it contains "BUG:".
checkout=$(realpath -e "$1") && source_path=$(realpath -e "$2") && overlay_path=$(mktemp) || exit 3
trap 'rm -f "$overlay_path"' EXIT
echo "{\"Replace\": {\"$checkout/internal/testing/sim/known_issue_test.go\": \"$source_path\"}}" >"$overlay_path"
output=$(go test -C "$checkout" -overlay "$overlay_path" -vet=off -count=1 -v -run '^TestKnownIssue$' ./internal/testing/sim 2>&1)
echo "$output"
case $output in
*"--- PASS: TestKnownIssue"*) exit 0 ;;
*BUG:*) exit 1 ;;
*) exit 3 ;;
esac
