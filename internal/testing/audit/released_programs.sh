#!/bin/bash
# Runs the programs of a release's documents, unchanged, against the library of this checkout, on databases that the release wrote.
# Usage, from the repository root: unshare --net --map-root-user internal/testing/audit/released_programs.sh 79e4adc
# The programs have fixed ports, which the network namespace keeps private.
set -euo pipefail
revision=$1 root=$PWD module=github.com/gulmarfreight/callkernel work=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$work"' EXIT
ip link set lo up

# expect_output TEXT COMMAND... repeats COMMAND for up to 90 s, until its output contains TEXT.
expect_output() {
	local text=$1 output deadline=$((SECONDS + 90))
	until output=$("${@:2}" 2>&1) && [[ $output == *"$text"* ]]; do
		((SECONDS < deadline)) || { echo "FAIL: expected $text from ${*:2}, but got: $output"; exit 1; }
		sleep 0.2
	done
	echo "ok: $text"
}

# The release's tree builds the old programs. A module with only their sources builds the new ones.
mkdir -p "$work"/{release/callee,release/caller,programs,old,new,quickstart,service,freight}
git archive "$revision" | tar -x -C "$work/release"
cd "$work/release"
sed -n '/^package main/,/^```/p' docs/service.md | sed '$d' >callee/main.go
cp "$root/internal/testing/audit/testdata/caller.go" caller
go build -o "$work/old" ./callee ./caller ./examples/{quickstart,freight} ./cmd/callkernel
cp -r callee caller examples example_test.go "$root/go.sum" "$work/programs"
cd "$work/programs"
rm examples/freight/main_test.go # It imports an internal package.
find . -name '*.go' -exec sed -i "s,$module/examples,programs/examples," {} +
{ sed "s,^module .*,module programs," "$root/go.mod"; echo "require $module v0.0.0"; echo "replace $module => $root"; } >go.mod
go build -o "$work/new" ./callee ./caller ./examples/{quickstart,freight} $module/cmd/callkernel
go test ./...

cd "$work/quickstart"
receipt=0
for build in old old new new; do
	[[ $(../$build/quickstart) == "charged 2500 cents, receipt $((++receipt))" ]] || { echo "FAIL: quickstart, receipt $receipt"; exit 1; }
done
echo "ok: quickstart"

cd "$work/service"
cat >directory.yaml <<'END'
instances:
  - {name: booking-1, service: booking, address: "127.0.0.1:7001", admin_address: "127.0.0.1:7101"}
  - {name: payments-1, service: payments, address: "127.0.0.1:7002", admin_address: "127.0.0.1:7102"}
END
{ ../old/callkernel certs init; ../old/callkernel certs instance -d directory.yaml; } >/dev/null
../old/callee & callee=$!
../old/caller submit >submitted & caller=$!
expect_output sleep ../old/callkernel calls list --runs --database payments-1.db
kill -9 $callee $caller
wait $callee $caller 2>/dev/null || true
../new/callee &
../new/caller finish >finished &

cd "$work/freight"
api=http://127.0.0.1:7280/bookings
book() { curl -sSf -X PUT "$api/$1" -d "{\"truck\":\"T7\",\"pallets\":$2,\"card\":\"$3\",\"dock\":\"north\",\"approval_seconds\":$4}"; }
../old/freight 2>old.log & freight=$!
expect_output open book b1 11 visa 0
expect_output confirmed curl -sS $api/b1
expect_output open book b2 20 visa 1800
expect_output open book b5 1 visa 20
expect_output "waiting for dock" curl -sS $api/b2
expect_output "waiting for dock" curl -sS $api/b5
# shellcheck disable=SC2046
kill -9 $freight $(cat freight-data/*.pid)
wait $freight 2>/dev/null || true
../new/freight 2>new.log &
expect_output "waiting for dock" curl -sS $api/b2
for build in old new; do
	expect_output docks.reserve ../$build/callkernel -d freight-data/directory.yaml --insecure calls list
done
expect_output open book b3 20 visa 0
expect_output truck_full curl -sS $api/b3
expect_output cancel curl -sS -X DELETE $api/b2
expect_output '"cents":50000,"is_refunded":true}]' curl -sS 'http://127.0.0.1:7281/charges?booking=b2'
expect_output cancelled curl -sS $api/b2
expect_output open book b4 20 declined 0
expect_output card_declined curl -sS $api/b4
expect_output confirmed curl -sS $api/b5
expect_output cancel curl -sS -X DELETE $api/b1
expect_output '"is_refunded":true}]' curl -sS 'http://127.0.0.1:7281/charges?booking=b1'

cd "$work/service"
expect_output "$(cat submitted)"$'\nfired reminder\nstopped true receipts 1 2' cat finished
echo PASS
