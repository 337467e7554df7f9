#!/usr/bin/env bash
# Usage: run.sh CHECKOUT. A shard never changes its instance, so this case runs a scenario of shards/harness/scenarios.py.
exec "$(dirname "$(realpath "$0")")/../../shards/harness/run_case.sh" "${1:-}" upgrade_and_stop_former_owner
