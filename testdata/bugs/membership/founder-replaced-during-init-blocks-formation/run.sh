#!/usr/bin/env bash
# Usage: run.sh CHECKOUT. Exit code: 1 while the bug exists, 0 once it is fixed, 3 for a harness error.
# During `callkernel init`, a pod is replaced by one with an empty disk and another name. With CONTROL=1, it has the same name.
case_directory=$(dirname "$(realpath "$0")")
if [ "${CONTROL:-}" = 1 ]; then export REPLACEMENT_POD=payments-0; else export REPLACEMENT_POD=payments-3; fi
CONTROL='' exec "$case_directory/../../membership/disk-lost-during-init-blocks-formation/run.sh" "${1:-}"
