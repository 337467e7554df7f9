#!/usr/bin/env bash
# Usage: [OLD_REVISION=b445def9] run_upgrade_case.sh CHECKOUT CASE_DIRECTORY
# Like harness/workflows/run_case.sh, but release 1 is built against OLD_REVISION, by default 0579392, and releases 2 and 3 against CHECKOUT.
set -uo pipefail
[[ $# -eq 2 && -f $1/go.mod ]] || { echo "usage: run.sh CHECKOUT" >&2; exit 3; }
checkout=$(realpath "$1")
case_directory=$(realpath "$2")
harness_directory=$(dirname "$(realpath "$0")")/../../harness/workflows
scratch_directory=$(mktemp -d) || exit 3
trap 'rm -rf "$scratch_directory"' EXIT
cd "$scratch_directory" || exit 3
mkdir old_source && git -C "$checkout" archive "${OLD_REVISION:-0579392}" | tar -x -C old_source || exit 3
for release in 1 2 3; do
	source_directory=$checkout
	[[ $release == 1 ]] && source_directory=$scratch_directory/old_source
	cp "$harness_directory/main.go" "$case_directory/scenario.go" "$source_directory/go.sum" . || exit 3
	grep -q Development "$source_directory/config.go" || sed -i -E 's/, Development: [^,}]*//' ./*.go # Earlier releases lack the field.
	sed 's|^module .*|module workflownode|' "$source_directory/go.mod" >go.mod
	go mod edit -require github.com/gulmarfreight/callkernel@v0.0.0 -replace "github.com/gulmarfreight/callkernel=$source_directory" || exit 3
	go build -mod=mod -ldflags "-X main.release=$release" -o "workflownode-$release" main.go scenario.go || exit 3
done
if [[ ${OLD_REVISION:-} == b445def9 ]]; then export REQUIRE_INIT=1; else export OLD_RELEASES=1; fi
PYTHONPATH=$harness_directory python3 -B "$case_directory/drive.py"
case $? in
0) exit 0 ;;
10) exit 1 ;;
*) exit 3 ;;
esac
