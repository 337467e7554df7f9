#!/bin/bash
# Starts the freight platform, destroys one node of each service under an open booking, and checks that the booking is
# confirmed with one charge. It needs Go, curl and the ports of directory.yaml, and deletes its data when it exits.
set -euo pipefail
cd "$(dirname "$0")/../.."
work=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -r "$work"' EXIT
booking=http://127.0.0.1:7280/bookings/b1

print_step() { printf '\n== %s\n' "$1"; }
send_request() { curl --silent --show-error --fail --max-time 60 --retry 5 --retry-all-errors "$@"; }
run_callkernel() { "$work/callkernel" --insecure --directory "$work/data/directory.yaml" "$@"; }

# wait_until COMMAND... repeats COMMAND until it succeeds.
wait_until() {
	local deadline=$((SECONDS + 60))
	until "$@" >/dev/null 2>&1; do
		if ((SECONDS > deadline)) || ! kill -0 "$platform_pid" 2>/dev/null; then
			echo "FAIL: the platform has exited, or '$*' still fails after 60 s. The platform's log:" >&2
			cat "$work/log" >&2
			exit 1
		fi
		sleep 0.5
	done
}

print_step "Building and starting four services with three nodes each"
go build -o "$work" ./examples/freight ./cmd/callkernel
"$work/freight" -data-dir "$work/data" 2>"$work/log" &
platform_pid=$!
wait_until test -f "$work/data/docks-3.pid" # The platform writes its directory file before it starts any node.

print_step "Creating the services"
run_callkernel init --all
wait_until run_callkernel status # It succeeds once every instance runs and has all its copies.

print_step "Making a booking whose dock takes 8 s to answer"
send_request -X PUT "$booking" -d '{"truck":"T7","pallets":12,"card":"visa","dock":"north","approval_seconds":8}' >/dev/null
sleep 2
run_callkernel calls list

print_step "Killing booking-1, trucks-1, payments-1 and docks-1, and deleting their disks"
for node in booking-1 trucks-1 payments-1 docks-1; do
	kill -9 "$(cat "$work/data/$node.pid")"
	rm -r "$work/data/$node"
done
send_request --no-buffer "$booking/watch" | tee "$work/states"

print_step "The nodes have restarted empty and copied the databases again"
wait_until run_callkernel status
run_callkernel status

print_step "Charges at the payment provider"
send_request 'http://127.0.0.1:7281/charges?booking=b1' | tee "$work/charges"
charge_count=$(grep -o '"key"' "$work/charges" | wc -l)
if ! grep -q '"state":"confirmed"' "$work/states" || ((charge_count != 1)); then
	echo "FAIL: expected a confirmed booking with 1 charge, and found $charge_count charges" >&2
	exit 1
fi
printf '\nOK: the booking is confirmed, and the card was charged once.\n'
