#!/usr/bin/env bash
# Usage: [CONTROL=1] run.sh CHECKOUT. Exit status: 0 passed, 1 the bug exists, 3 harness error.
[ $# -eq 1 ] || exit 3
case_directory=$(dirname "$(realpath "$0")")
exec "$case_directory/../../harness/operator/run.sh" "$1" "$case_directory/drive.py"
