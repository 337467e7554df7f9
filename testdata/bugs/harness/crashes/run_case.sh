#!/usr/bin/env bash
# Usage: run_case.sh CHECKOUT CASE_DIRECTORY
# Builds releases 1 and 2 against commit 0579392, and release 3 against CHECKOUT. Releases 2 and 3 rename the charge step, unless CONTROL=1.
set -uo pipefail
[ $# -eq 2 ] && checkout=$(realpath -e "$1") && case_directory=$(realpath -e "$2") || exit 3
script_directory=$(dirname "$(realpath "$0")")
workflows_directory=$script_directory/../../harness/workflows
scratch_directory=$(mktemp -d) || exit 3
trap 'rm -rf "$scratch_directory"' EXIT
cd "$scratch_directory" || exit 3
for release in 1 2 3; do
	revision=0579392 step_name=charge-deposit
	[[ $release == 3 ]] && revision=
	[[ $release == 1 || ${CONTROL:-} == 1 ]] && step_name=charge
	LINKER_FLAGS="-X main.release=$release -X main.chargeStepName=$step_name" "$script_directory/../../harness/remaining/build.sh" \
		"$checkout" "$revision" "workflownode-$release" "$workflows_directory/main.go" "$script_directory/scenario.go" || exit 3
done
OLD_RELEASES="1 2" PYTHONPATH=$script_directory:$workflows_directory python3 -B "$case_directory/drive.py"
case $? in
0) exit 0 ;;
10) exit 1 ;;
*) exit 3 ;;
esac
