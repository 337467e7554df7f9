#!/usr/bin/env bash
# Usage: run.sh CHECKOUT CASE_FILE [RELEASE_COMMIT...]. Exit code: 0 pass; 1 bug; 3 harness error.
# CONTROL=1 omits the trigger. KEEP_SCRATCH=1 keeps the logs and data directories. Requires go, git, python3, unshare, mount, ip, tc and nft.
set -eu -o pipefail
trap 'echo "ERROR: run.sh failed at line $LINENO"; exit 3' ERR
checkout=$(realpath "$1")
case_file=$(realpath "$2")
source_directory=$(dirname "$(realpath "$0")")
scratch_directory=$(mktemp -d -t operator.XXXXXX)
if [ -n "${KEEP_SCRATCH:-}" ]; then echo "scratch_directory=$scratch_directory"; else trap 'rm -rf "$scratch_directory"' EXIT; fi
cd "$scratch_directory"
"$source_directory/build.sh" "$checkout" bin/current
for commit in "${@:3}"; do
	mkdir "source-$commit"
	git -C "$checkout" archive "$commit" | tar -x -C "source-$commit"
	"$source_directory/build.sh" "source-$commit" "bin/$commit"
done
# In private namespaces every loopback port is free, and no process or mount outlives the case.
unshare_command=(unshare --map-root-user --net --mount --pid --kill-child --mount-proc)
"${unshare_command[@]}" true
exit_code=0
PYTHONPATH=$source_directory "${unshare_command[@]}" python3 -B -u "$case_file" || exit_code=$?
# The case exits with 10 for the bug, because Python uses 1 for an uncaught exception.
case $exit_code in 0) exit 0 ;; 10) exit 1 ;; *) exit 3 ;; esac
