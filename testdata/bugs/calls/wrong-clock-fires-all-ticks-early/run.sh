#!/usr/bin/env bash
# Usage: [CONTROL=1] run.sh CHECKOUT. Exits with 1 while the bug exists, 0 without it, and 3 for a harness error. Needs root.
[ $# -eq 1 ] || exit 3
case_directory=$(dirname "$(realpath "$0")")
harness_directory=$(mktemp -d) || exit 3
trap 'rm -rf "$harness_directory"' EXIT
cp -r "$case_directory/../../harness/single-copy/." "$harness_directory" &&
	sed -i 's/Overlap: callkernel.AllowOverlap/&, Missed: callkernel.FireAllMissed/' "$harness_directory/main.go" &&
	grep -q FireAllMissed "$harness_directory/main.go" || exit 3
"$harness_directory/run_case.sh" "$1" "$case_directory/drive.py"
