# r CORES BIN ENV BENCH args
r(){ c=$1 b=$2 e=$3; shift 3; echo -n "$c $b $e $1 "; env $e taskset -c $c $b bench "$@" --json 2>/dev/null | python3 -c "
import json,sys;r=json.load(sys.stdin);print(*[f'{n}{r[k]:.4g}' if r[k]<9999 else int(r[k]) for n,k in zip('V U r c s m p F Fc Fm'.split(),'violations calls_unfinished calls_per_second cpu_us_per_call syncs_per_call overhead_p50_ms overhead_p99_ms floor_calls_per_second floor_cpu_us_per_call floor_p50_ms'.split()) if r.get(k)])"; }
S="--warmup 3s --duration 2s --skip-floor"
