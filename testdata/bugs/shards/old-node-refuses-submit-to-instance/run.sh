#!/usr/bin/env bash
# Usage: run.sh CHECKOUT. Runs a scenario of harness/shards/scenarios.py.
exec "$(dirname "$(realpath "$0")")/../../harness/shards/run_case.sh" "${1:-}" upgrade_and_submit_to_instance
