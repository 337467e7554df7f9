#!/usr/bin/env bash
# Usage: run.sh CHECKOUT. Exit code: 1 while the bug exists; 0 once it is fixed, or with CONTROL=1; 3 for a harness error.
case_directory=$(dirname "$(realpath "$0")")
exec "$case_directory/../../harness/operator/run.sh" "${1:-}" "$case_directory/case.py"
