#!/usr/bin/env bash
# Usage: [CONTROL=1] [VERBOSE=1] run.sh CHECKOUT. Exit status: 0 passed, 1 the bug exists, 3 harness error.
case_directory=$(dirname "$(realpath "$0")")
exec "$case_directory/../../harness/clients/run_case.sh" "${1:-}" "$case_directory"
