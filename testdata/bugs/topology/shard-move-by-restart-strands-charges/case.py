"""Follows "Move shards" in docs/operations.md under load. In step 1, the old owner's node gets the new directory by a graceful restart.
The control reloads it instead."""
from listed_service import *

nodes, moved_shards = [f"payments-{index}" for index in range(3)], range(256, 512)
new_shards = {"payments-0": "0-255", "payments-1": "256-767", "payments-2": "768-1023"}
start_services(nodes, {"payments-0": "0-511", "payments-1": "512-767", "payments-2": "768-1023"})
keys = create_keys_in_shards(20, moved_shards)
assert wait_until(lambda: all(find_leader(name) is pods[name] for name in nodes), 30)

if IS_CONTROL:  # Step 1.
    set_listed_nodes(nodes, new_shards, reloading_nodes=["payments-0"])
else:
    assert pods["payments-0"].stop_process() == 0
    set_listed_nodes(nodes, new_shards, reloading_nodes=iter(()))  # An empty iterator is true, so no node reloads.
    pods["payments-0"].start_process()
    pods["payments-0"].wait_until_started()
assert (status := wait_until(lambda: (result := execute_cli("status")).returncode == 0 and result, 60))
print(status.stdout)
copy_rows("payments-0", "payments-1", moved_shards)  # Step 2.
client = start_thread(submit_charges, pods["booking-0"], keys, 90)
assert wait_until(lambda: find_leader("payments-0") is pods["payments-0"], 30)
log("node payments-0 runs its instance")
set_listed_nodes(nodes, new_shards)  # Step 3.
client.join()
assert wait_until_healthy() and all(confirmed_nonces[key] for key in keys)
log("the 20 charges by instance:", select_values("payments", f"SELECT count(*) FROM charges WHERE key IN {tuple(keys)}"))
report_result({"confirmed_charges_missing_at_owner": 0}, {"confirmed_charges_missing_at_owner": count_missing_charges(pods["booking-0"], keys)})
