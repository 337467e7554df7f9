#!/usr/bin/env bash
# Usage: run.sh CHECKOUT. Exit status: 0 fixed; 1 the bug exists; 3 harness error. CONTROL=1 omits the trigger.
case_directory=$(dirname "$(realpath "$0")")
exec bash "$case_directory/../../harness/known/run_case.sh" "${1:-}" "$case_directory/drive.py"
