#!/usr/bin/env bash
# Usage: run_upgrade_case.sh CHECKOUT CASE_DIRECTORY
# Runs a case of harness/workflows with release 1 built against commit 0579392. CONTROL=1 builds both releases against CHECKOUT.
set -uo pipefail
[ $# -eq 2 ] && checkout=$(realpath -e "$1") && case_directory=$(realpath -e "$2") || exit 3
script_directory=$(dirname "$(realpath "$0")")
harness_directory=$script_directory/../../harness/workflows
scratch_directory=$(mktemp -d) || exit 3
trap 'rm -rf "$scratch_directory"' EXIT
cd "$scratch_directory" || exit 3
for release in 1 2; do
	revision=
	[[ $release == 1 && ${CONTROL:-} != 1 ]] && revision=0579392
	LINKER_FLAGS="-X main.release=$release" "$script_directory/build.sh" "$checkout" "$revision" "workflownode-$release" \
		"$harness_directory/main.go" "$case_directory/scenario.go" || exit 3
done
[[ ${CONTROL:-} == 1 ]] || export OLD_RELEASES=1
PYTHONPATH=$harness_directory python3 -B "$case_directory/drive.py"
case $? in
0) exit 0 ;;
10) exit 1 ;;
*) exit 3 ;;
esac
