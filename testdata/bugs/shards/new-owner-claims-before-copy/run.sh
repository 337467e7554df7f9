#!/usr/bin/env bash
# Usage: run.sh CHECKOUT. A shard never changes its instance, so this case runs a scenario of harness/shards/scenarios.py.
exec "$(dirname "$(realpath "$0")")/../../harness/shards/run_case.sh" "${1:-}" move_by_restart
