#!/usr/bin/env bash
# Usage: [CONTROL=1] run.sh CHECKOUT
# Exit code: 1 if the bug exists, 0 if it does not, 3 after a harness error. CONTROL=1 omits the trigger.
set -uo pipefail

fail_harness() {
	echo "harness error: $1" >&2
	exit 3
}

[[ $# -eq 1 && -f $1/go.mod ]] || fail_harness "CHECKOUT must be a directory that contains go.mod"
checkout=$(cd "$1" && pwd)
source_directory=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)
module_path=github.com/gulmarfreight/callkernel
build_directory=$(mktemp -d) || fail_harness "mktemp failed"
server_pid=
kill_server() {
	[[ -z $server_pid ]] || { kill -KILL "$server_pid" && wait "$server_pid"; } 2>/dev/null
	server_pid=
}
trap 'kill_server; rm -rf "$build_directory"' EXIT
cp "$source_directory"/*.go "$checkout/go.mod" "$checkout/go.sum" "$build_directory" && cd "$build_directory" &&
	go mod edit -module=reproduction -require="$module_path@v0.0.0" -replace="$module_path=$checkout" &&
	GOWORK=off go build -mod=mod -o server . || fail_harness "the build failed"

start_server() {
	rm -f address
	./server 2>>server.log &
	server_pid=$!
	for _ in {1..300}; do
		[[ -s address ]] && return
		sleep 0.1
	done
	fail_harness "the server did not start within 30 s: $(tail -n 3 server.log)"
}

# post_request PATH IDEMPOTENCY_KEY BODY prints the body of the response.
post_request() {
	curl --silent --show-error --noproxy '*' --max-time 60 -H "Idempotency-Key: $2" -d "$3" "http://$(<address)$1"
}

request=true
[[ ${CONTROL:-0} == 1 ]] && request=false
start_server
actual=$(post_request '/calls/shop.list?wait=20s' request-1 "$request" | jq -er 'select(.state == "done") | .response') ||
	fail_harness "the call did not end done: $(tail -n 3 server.log)"
expected="row_counts=[1 1 1 1 1]"
echo "expected: $expected"
echo "actual:   $actual"
[[ $actual == "$expected" ]]
