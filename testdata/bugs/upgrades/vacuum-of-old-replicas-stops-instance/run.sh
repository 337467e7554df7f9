#!/usr/bin/env bash
# Usage: [CONTROL=1] run.sh CHECKOUT. Exit status: 0 passed, 1 the bug exists, 3 harness error.
case_directory=$(dirname "$(realpath "$0")")
"$case_directory/../../harness/known/run_case.sh" "${1:-}" "$case_directory/drive.py" || exit
exec "$case_directory/../../harness/operator/run.sh" "${1:-}" "$case_directory/old_files.py" 0579392
