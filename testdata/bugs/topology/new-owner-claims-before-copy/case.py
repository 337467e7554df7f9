"""Follows "Move shards" in docs/operations.md. The new owner's node restarts between steps 1 and 2, except in the control.

Both other instances give shards to payments-1, so the result does not depend on the node to which it fails over."""
from listed_service import *

nodes = [f"payments-{index}" for index in range(3)]
moved_shards = {"payments-0": range(341, 500), "payments-2": range(524, 683)}
new_shards = {"payments-0": "0-340", "payments-1": "341-682", "payments-2": "683-1023"}
start_services(nodes, {"payments-0": "0-499", "payments-1": "500-523", "payments-2": "524-1023"})
keys = [key for shard_range in moved_shards.values() for key in create_keys_in_shards(10, shard_range)]
assert submit_charges(pods["booking-0"], keys, 20) == 20
assert wait_until(lambda: all(find_leader(name) is pods[name] for name in nodes), 30)

set_listed_nodes(nodes, new_shards, reloading_nodes=list(moved_shards))  # Step 1.
assert wait_until_healthy()
if not IS_CONTROL:
    assert pods["payments-1"].stop_process() == 0
    assert wait_until(lambda: find_leader("payments-1"), 20)
missing_count = count_missing_charges(pods["payments-0"], keys)
if not IS_CONTROL:
    pods["payments-1"].start_process()
    pods["payments-1"].wait_until_started()
    assert wait_until(lambda: find_leader("payments-1") is pods["payments-1"], 30)
for name, shard_range in moved_shards.items():  # Step 2.
    copy_rows(name, "payments-1", shard_range)
set_listed_nodes(nodes, new_shards)  # Step 3.
assert wait_until_healthy() and count_missing_charges(pods["payments-0"], keys) == 0
report_result({"queries_without_confirmed_charge": 0}, {"queries_without_confirmed_charge": missing_count})
