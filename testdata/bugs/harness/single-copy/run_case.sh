#!/usr/bin/env bash
# Usage: run_case.sh CHECKOUT DRIVER [ARGUMENT...]. Builds service against CHECKOUT, and runs the Python file DRIVER in private
# network and mount namespaces, which needs root. Exit status: 0 passed, 1 the bug exists, 3 harness error.
set -uo pipefail
[ $# -ge 2 ] && checkout=$(realpath -e "$1") && driver=$(realpath -e "$2") || exit 3
shift 2
harness_directory=$(dirname "$(realpath "$0")")
scratch_directory=$(mktemp -d) || exit 3
trap 'rm -rf "$scratch_directory"' EXIT
cd "$scratch_directory" &&
	cp "$harness_directory/main.go" "$checkout/go.sum" . &&
	sed 's|^module .*|module service|' "$checkout/go.mod" >go.mod &&
	go mod edit -require github.com/gulmarfreight/callkernel@v0.0.0 -replace "github.com/gulmarfreight/callkernel=$checkout" &&
	go build -mod=mod -o service main.go &&
	go build -mod=mod -o callkernel github.com/gulmarfreight/callkernel/cmd/callkernel || exit 3
PYTHONPATH=$harness_directory unshare --net --mount --propagation private \
	sh -c 'ip link set lo up && mount -t tmpfs -o size=16m tmpfs /dev/shm && exec python3 -B "$@"' sh "$driver" "$@"
case $? in
0) exit 0 ;;
10) exit 1 ;; # cluster.BUG_EXIT_STATUS
*) exit 3 ;;
esac
