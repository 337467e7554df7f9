#!/usr/bin/env bash
# Usage: run.sh CHECKOUT. Exit code: 0 if every check passes; 1 after a violation; 3 for a harness error.
case_directory=$(dirname "$(realpath "$0")")
"$case_directory/../../harness/operator/run.sh" "${1:-}" "$case_directory/supported_rollback.py" b445def9 || exit
exec "$case_directory/../../harness/operator/run.sh" "${1:-}" "$case_directory/case.py" 0579392
