#!/usr/bin/env bash
# Usage: run.sh CHECKOUT. Exit code: 1 while the bug exists, 0 once it is fixed, 3 for a harness error. CONTROL=1 omits the trigger.
case_directory=$(dirname "$(realpath "$0")")
exec bash "$case_directory/../../harness/membership/run_case.sh" "${1:-}" "$case_directory/case.py"
