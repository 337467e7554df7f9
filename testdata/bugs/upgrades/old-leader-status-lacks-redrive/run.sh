#!/usr/bin/env bash
# Usage: run.sh CHECKOUT. Exit code: 0 if every check passes; 1 after a violation; 3 for a harness error.
case_directory=$(dirname "$(realpath "$0")")
exec "$case_directory/../../harness/operator/run.sh" "${1:-}" "$case_directory/case.py" 0579392
