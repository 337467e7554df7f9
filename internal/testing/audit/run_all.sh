#!/bin/bash
# Runs the audit in every topology, a rolling upgrade from a release, and that release's programs, all at the same time.
# Usage, as root from the repository root: internal/testing/audit/run_all.sh RELEASE OUTPUT_DIRECTORY [SEED]
set -euo pipefail
release=$1 output_directory=$2 seed=${3:-1}
mkdir -p "$output_directory"
go build -o "$output_directory/audit" ./internal/testing/audit
declare -A pids

# start_run NAME COMMAND... writes the output of COMMAND to NAME.log.
start_run() {
	"${@:2}" >"$output_directory/$1.log" 2>&1 &
	pids[$1]=$!
}

audit=("$output_directory/audit" --duration 120s --seed "$seed")
start_run failover "${audit[@]}"
start_run dns "${audit[@]}" --dns
start_run replicated "${audit[@]}" --topology replicated
start_run single "${audit[@]}" --topology single
start_run upgrade "${audit[@]}" --upgrade-from "$release"
start_run programs unshare --net --map-root-user internal/testing/audit/released_programs.sh "$release"

status=0
for name in "${!pids[@]}"; do
	if wait "${pids[$name]}"; then echo "PASS $name"; else echo "FAIL $name" && status=1; fi
	grep -E -A3 '^(VIOLATED|UNTESTED|FAIL|audit:)' "$output_directory/$name.log" | cut -c1-300 | grep -v '^ok' || true
done
echo "finished after $SECONDS s"
exit $status
