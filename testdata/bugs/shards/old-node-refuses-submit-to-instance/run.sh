#!/usr/bin/env bash
# Usage: run.sh CHECKOUT. Runs a scenario of shards/harness/scenarios.py.
exec "$(dirname "$(realpath "$0")")/../harness/run_case.sh" "${1:-}" upgrade_and_submit_to_instance
