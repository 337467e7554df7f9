#!/usr/bin/env bash
# Usage: [CONTROL=1] run.sh CHECKOUT. Exits with 1 while the bug exists, 0 without it, and 3 for a harness error.
case_directory=$(dirname "$(realpath "$0")")
exec "$case_directory/../../harness/workflows/run_case.sh" "${1:-}" "$case_directory" 1
