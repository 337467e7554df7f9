#!/usr/bin/env bash
# Usage: [CONTROL=1] run.sh CHECKOUT. Exit code: 1 while the bug exists, 0 without it, 3 for a harness error.
directory=$(dirname "$(realpath "$0")")
exec "$directory/../../harness/history/run.sh" "${1:?usage: run.sh CHECKOUT}" "$directory/reproduce.py"
