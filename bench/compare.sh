#!/usr/bin/env bash
# Alternates callkernel with other systems on the same cores, and prints one JSON line per run.
set -euo pipefail

print_usage() {
  cat >&2 <<'USAGE'
usage: compare.sh [OPTION VALUE]...
  --mode peak|latency   "testbed bench dense" and peak throughput, or one call at a time (peak)
  --systems LIST        any of grpc,restate,river,dbos (grpc,restate)
  --rounds N            runs of each system (3)
  --cores LIST          taskset CPU list for every process (0-7)
  --duration SECONDS    measurement time of one run (10)
Environment:
  BENCH_CACHE   directory that keeps the programs and installed packages (default: temporary)
  TMPDIR        parent of the data directories; must be on a disk, not tmpfs
In peak mode every other system runs with GOGC=800 and a tuned concurrency, so callkernel runs
twice: with default settings, and tuned likewise.
Restate needs npm. River and DBOS need micromamba, which installs PostgreSQL.
USAGE
  exit 2
}

mode=peak systems=grpc,restate rounds=3 cores=0-7 duration=10
while (($#)); do
  (($# >= 2)) || print_usage
  case $1 in
    --mode) mode=$2 ;;
    --systems) systems=$2 ;;
    --rounds) rounds=$2 ;;
    --cores) cores=$2 ;;
    --duration) duration=$2 ;;
    *) print_usage ;;
  esac
  shift 2
done
case $mode in
  peak) benchmark=dense ;;
  latency) benchmark=latency ;;
  *) print_usage ;;
esac

source_directory=$(cd "$(dirname "$0")" && pwd)
if [[ -z ${BENCH_CACHE:-} ]]; then
  BENCH_CACHE=$(mktemp -d)
  trap 'rm -rf "$BENCH_CACHE"' EXIT
  chmod 755 "$BENCH_CACHE" # Under root, PostgreSQL runs as nobody.
fi
BENCH_CACHE=$(realpath -m "$BENCH_CACHE")
export BENCH_CACHE
go build -C "$source_directory/.." -buildvcs=false -o "$BENCH_CACHE/testbed" ./cmd/testbed

run_callkernel() { # LABEL [OPTION]...
  taskset -c "$cores" "$BENCH_CACHE/testbed" bench "$benchmark" --duration "${duration}s" --json "${@:2}" |
    tr -d ' \n' | sed "s/^{/{\"system\":\"$1\",/"
  echo
}

core_count=$(taskset -c "$cores" nproc)
for ((round = 0; round < rounds; round++)); do
  run_callkernel callkernel
  if [[ $mode == peak ]]; then
    GOGC=${GOGC:-800} GOMAXPROCS=2 run_callkernel callkernel-tuned \
      --instances $((core_count > 2 ? core_count : 2)) --concurrency 480 --skip-floor
  fi
  for system in ${systems//,/ }; do
    "$source_directory/run-system.sh" "$system" --mode "$mode" --cores "$cores" --duration "$duration"
  done
done
