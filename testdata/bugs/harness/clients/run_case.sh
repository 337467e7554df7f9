#!/usr/bin/env bash
# Usage: run_case.sh CHECKOUT CASE_DIRECTORY. Builds main.go and the case's case.go against CHECKOUT, and runs its drive.py in
# private network and mount namespaces. Exit status: 0 passed, 1 the bug exists, 3 harness error.
set -uo pipefail
[ $# -eq 2 ] && checkout=$(realpath -e "$1") && case_directory=$(realpath -e "$2") || exit 3
harness_directory=$(dirname "$(realpath "$0")")
scratch_directory=$(mktemp -d) || exit 3
trap 'rm -rf "$scratch_directory"' EXIT
module_directory=$checkout
grep -q 'gorm.io\|pressly/goose' "$case_directory/case.go" && module_directory=$checkout/sqllibraries
cd "$scratch_directory" &&
	cp "$harness_directory/main.go" "$case_directory/case.go" "$module_directory/go.sum" . &&
	sed 's|^module .*|module bookingnode|' "$module_directory/go.mod" >go.mod &&
	go mod edit -require github.com/gulmarfreight/callkernel@v0.0.0 -replace "github.com/gulmarfreight/callkernel=$checkout" &&
	go build -mod=mod -o bookingnode main.go case.go || exit 3
namespace_options=(--net --mount)
[ "$(id -u)" -eq 0 ] || namespace_options+=(--map-root-user)
PYTHONPATH=$harness_directory unshare "${namespace_options[@]}" \
	sh -c 'ip link set lo up && mount -t tmpfs -o size=16m tmpfs /dev/shm && exec python3 -B -u "$0"' "$case_directory/drive.py"
case $? in
0) exit 0 ;;
10) exit 1 ;; # cluster.BUG_EXIT_STATUS
*) exit 3 ;;
esac
