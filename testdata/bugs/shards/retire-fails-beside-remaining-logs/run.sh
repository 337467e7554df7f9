#!/usr/bin/env bash
# Usage: run.sh CHECKOUT. Exit code: 1 while the bug exists; 0 once it is fixed, or with CONTROL=1; 3 for a harness error.
exec "$(dirname "$(realpath "$0")")/../../harness/shards/run_case.sh" "${1:-}" retire_beside_logs
