#!/usr/bin/env bash
# Usage: run_case.sh CHECKOUT DRIVER PROGRAM [REVISION]. Builds PROGRAM.go against CHECKOUT, and as old_PROGRAM against REVISION.
# Exit status: 0 passed, 1 the bug exists, 3 harness error.
set -uo pipefail
[ $# -ge 3 ] && checkout=$(realpath -e "$1") && driver=$(realpath -e "$2") || exit 3
harness_directory=$(dirname "$(realpath "$0")")
build_script=$harness_directory/../../harness/remaining/build.sh
scratch_directory=$(mktemp -d) || exit 3
trap 'rm -rf "$scratch_directory"' EXIT
cd "$scratch_directory" && "$build_script" "$checkout" "" "$3" "$harness_directory/$3.go" || exit 3
[ $# -eq 3 ] || "$build_script" "$checkout" "$4" "old_$3" "$harness_directory/$3.go" || exit 3
(cd "$checkout" && go build -o "$scratch_directory/callkernel" ./cmd/callkernel) || exit 3
PYTHONPATH=$harness_directory/../../harness/values python3 -B "$driver"
case $? in
0) exit 0 ;;
10) exit 1 ;; # verdict.BUG_EXIT_STATUS
*) exit 3 ;;
esac
