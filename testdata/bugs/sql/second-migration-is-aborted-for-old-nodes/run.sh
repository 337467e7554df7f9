#!/usr/bin/env bash
# Usage: [CONTROL=1] [VERBOSE=1] run.sh CHECKOUT. Exit status: 0 passed, 1 the bug exists, 3 harness error.
[ $# -eq 1 ] && checkout=$(realpath -e "$1") && scratch_directory=$(mktemp -d) || exit 3
trap 'rm -rf "$scratch_directory"' EXIT
case_directory=$(dirname "$(realpath "$0")")
cd "$scratch_directory" && "$case_directory/../../harness/remaining/build.sh" "$checkout" "" bookingnode "$case_directory/main.go" || exit 3
PYTHONPATH=$case_directory/../../harness/connectors unshare --map-root-user --net --mount \
	sh -c 'ip link set lo up && mount -t tmpfs -o size=16m tmpfs /dev/shm && exec python3 -B -u "$0"' "$case_directory/drive.py"
case $? in
0) exit 0 ;;
10) exit 1 ;;
*) exit 3 ;;
esac
