#!/bin/bash
# Runs the programs of a release's documents, with only the steps of the changelog, against the library of this checkout, on databases that the release wrote.
# Usage, from the repository root: unshare --net --map-root-user internal/testing/audit/released_programs.sh b445def9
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

# print_blocks LANGUAGE FILE FIRST LAST prints the code blocks of LANGUAGE from the heading FIRST to the one before LAST.
print_blocks() { sed -n "/^## $3/,/^## $4/p" "$work/release/docs/$2" | sed -n "/^\`\`\`$1\$/,/^\`\`\`\$/{/^\`\`\`/!p}"; }

# create_module LIBRARY makes the working directory a module that uses the library at the path LIBRARY.
create_module() {
	{ sed "s,^module .*,module programs," "$1/go.mod"; echo "require $module v0.0.0"; echo "replace $module => $1"; } >go.mod
	cp "$1/go.sum" .
}

# The release's tree builds the old programs. A module with only their sources builds the new ones.
mkdir -p "$work"/{release,programs,old,new,quickstart,freight}
git archive "$revision" | tar -x -C "$work/release"
cd "$work/release"
go build -o "$work/old" ./examples/{quickstart,freight} ./cmd/callkernel
cp -r examples example*_test.go "$work/programs"
cd "$work/programs"
rm examples/freight/{main,failover}_test.go # They import an internal package.
find . -name '*.go' -exec sed -i "s,$module/examples,programs/examples," {} +
# The upgrade step of CHANGELOG.md for quick starts and tests. The other programs get their locks from `callkernel init`.
sed -i 's/Insecure: true/Insecure: true, Development: true/' example*_test.go examples/quickstart/main.go
create_module "$root"
go build -o "$work/new" ./examples/{quickstart,freight} $module/cmd/callkernel
go test ./...

cd "$work/quickstart"
receipt=0
for build in old old new new; do
	[[ $(../$build/quickstart) == "charged 2500 cents, receipt $((++receipt))" ]] || { echo "FAIL: quickstart, receipt $receipt"; exit 1; }
done
echo "ok: quickstart"

# run_first_cluster LIBRARY BUILD runs every command of first-cluster.md on the program of service.md. It starts on LIBRARY and
# the command of BUILD, and that page's rolling deploy changes to this checkout while a call sleeps.
run_first_cluster() {
	mkdir "$work/cluster-$2" && cd "$work/cluster-$2"
	print_blocks go service.md "Write the handlers" "Start the node" >handlers.go
	print_blocks go service.md "Start the node" "Call it from" >main.go
	create_module "$1"
	go build -o payments .
	{
		echo "trap 'kill \${pids[@]} 2>/dev/null' EXIT; PATH=$work/$2:\$PATH"
		print_blocks sh first-cluster.md "List the nodes" "Deploy a changed" |
			sed "/^start_node 1; start_node 2/a $([[ $2 == old ]] && echo 'wait_until_healthy;') $work/new/callkernel init payments"
		echo "cp $work/programs/go.{mod,sum} .; PATH=$work/new:\$PATH"
		print_blocks sh first-cluster.md "Deploy a changed" "no such heading"
	} >commands.sh
	# The script's output ends with the result of the call that slept, and the number of charges.
	if ! timeout 300 bash commands.sh >output 2>&1 || [[ $(tail -2 output) != *'"state":"done"'*$'\n'*4* ]] || grep -v 'level=\| INFO \| WARN ' payments-?.log; then
		echo "FAIL: first cluster, starting on the $2 library"
		cat output
		return 1
	fi
	echo "ok: first cluster, starting on the $2 library"
}
{ run_first_cluster "$work/release" old && run_first_cluster "$root" new; } & first_cluster=$!

cd "$work/freight"
api=http://127.0.0.1:7280/bookings
book() { curl -sSf -X PUT "$api/$1" -d "{\"truck\":\"T7\",\"pallets\":$2,\"card\":\"$3\",\"dock\":\"north\",\"approval_seconds\":$4}"; }
../old/freight 2>old.log & freight=$!
expect_output open book b1 11 visa 0
expect_output confirmed curl -sS $api/b1
expect_output open book b2 20 visa 1800
expect_output open book b5 1 visa 20
expect_output open curl -sS -X PUT $api/c1 -d '{"truck":"T8","pallets":4,"card":"visa","dock":"north","customs":true}'
expect_output "waiting for dock" curl -sS $api/b2
expect_output "waiting for dock" curl -sS $api/b5
expect_output "waiting for customs" curl -sS $api/c1
../new/callkernel -d freight-data/directory.yaml --insecure init --all
mapfile -t old_pids < <(cat freight-data/*.pid)
kill -9 $freight "${old_pids[@]}"
wait $freight 2>/dev/null || true
# A killed node holds its database lock until each of its threads has exited or is in state Z.
while [[ $(ps -L -o state= -p "${old_pids[*]}") == *[RSD]* ]]; do sleep 0.05; done
../new/freight 2>new.log &
expect_output "waiting for dock" curl -sS $api/b2
for build in old new; do
	expect_output docks.reserve ../$build/callkernel -d freight-data/directory.yaml --insecure calls list
done
curl -sSf -o /dev/null --retry 20 --retry-all-errors -X PUT $api/c1/decision -d '{"officer":"kim","approved":true}'
expect_output confirmed curl -sS $api/c1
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

wait $first_cluster
echo PASS
