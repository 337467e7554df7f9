#!/usr/bin/env bash
# Splits the cores' time during "testbed bench capacity" at one rate by purpose. It needs perf and an otherwise idle set of cores.
# Usage: bench/cpu-shares.sh TESTBED RATE_FACTOR
set -euo pipefail

samples=$(mktemp)
trap 'rm -f "$samples" "$samples.old"' EXIT
cores=$(taskset -cp $$ | awk '{print $NF}')
"$1" bench capacity --skip-floor --rate-factor "$2" --duration 12s 2>/dev/null &
sleep 9 # The start and the warm-up.
perf record --quiet --event cpu-clock --freq 999 -g --cpu "$cores" --output "$samples" -- sleep 4
wait $!

# Each record is one call chain. The first pattern that matches any of its frames classifies it.
perf script --input "$samples" --fields ip,sym | awk -v RS= '
  /net_rx_action|tcp_|sock_/                          { count["sending: sockets in the kernel"]++; next }
  /io_uring|io_submit|blk_|ext4|iomap|jbd2|virtblk|vfs_(write|fsync)|io_wq/ { count["disk: requests in the kernel"]++; next }
  /do_idle/                                           { count["idle"]++; next }
  /do_syscall_64|asm_|ret_from_fork/                  { count["kernel: wake-ups, timers, other system calls"]++; next }
  /runtime\.(gcBgMarkWorker|gcAssist|bgsweep)/        { count["computing: garbage collection"]++; next }
  /runtime\.(schedule|sysmon|mcall|morestack)/        { count["computing: Go scheduler and stack growth"]++; next }
  /crypto\/tls|internal\/(mux|transport)\.[^\n]*(Send|[wW]rite)/ && !/internal\/(engine|replication)\.[^\n]*[hH]andleFrame/ { count["sending: TLS and mux"]++; next }
  /modernc|internal\/(database|store)/ && !/replicateCommit/ { count["computing: SQLite, store and page diffs"]++; next }
  /internal\/replication|raft/                        { count["computing: replication"]++; next }
  /internal\/(engine|protocol)/                       { count["computing: engine and protocol"]++; next }
                                                      { count["computing: load generator, API, other"]++ }
  END { for (name in count) printf "%5.1f%%  %s\n", 100 * count[name] / NR, name }' | sort -k2
