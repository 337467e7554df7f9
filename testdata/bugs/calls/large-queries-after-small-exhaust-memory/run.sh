#!/usr/bin/env bash
# Usage: [CONTROL=1] run.sh CHECKOUT. Exit status: 0 passed, 1 the bug exists, 3 harness error.
SMALL_QUERY_COUNT=64 exec "$(dirname "$(realpath "$0")")/../../calls/large-queries-exhaust-memory/run.sh" "$@"
