"""Follows "Move shards" in docs/operations.md while one node still has 0579392. The old owner's node restarts between steps 2 and 3.
In the control the upgrade is complete."""
from listed_service import *

nodes, moved_shards = [f"payments-{index}" for index in range(3)], range(256, 512)
new_shards = {"payments-0": "0-255", "payments-1": "256-767", "payments-2": "768-1023"}
os.rename("bin/node", "bin/new-node"), shutil.copy(os.environ["OLD_EXECUTABLE"], "bin/node")
start_services(nodes, {"payments-0": "0-511", "payments-1": "512-767", "payments-2": "768-1023"})
os.rename("bin/new-node", "bin/node")
for name in nodes if IS_CONTROL else nodes[:2]:
    pods[name].stop_process(signal.SIGKILL), pods[name].start_process(), pods[name].wait_until_started()
    assert wait_until_ready()
time.sleep(5)
assert wait_until(lambda: (leader := find_leader("payments-0")) and leader.name == "payments-0", 20)

set_listed_nodes(nodes, new_shards, reloading_nodes=["payments-0"])  # Step 1.
time.sleep(3)
if "are released once every node of the service is upgraded" in execute_cli("status").stdout:  # Step 1 waits while `status` reports that.
    assert not IS_CONTROL, "a complete upgrade delays the move"
    pods["payments-2"].stop_process(signal.SIGKILL), pods["payments-2"].start_process(), pods["payments-2"].wait_until_started()
    assert wait_until(lambda: execute_cli("status", "--instance", "payments-0").returncode == 0, 60), execute_cli("status").stdout
    assert wait_until_ready()
keys = create_keys_in_shards(20, moved_shards)
client = start_thread(submit_charges, pods["booking-0"], keys, 90)
time.sleep(1)
assert client.is_alive(), "the old owner accepts calls after step 1"
copy_rows("payments-0", "payments-1", moved_shards)  # Step 2.
pods["payments-0"].stop_process(signal.SIGKILL)
client.join(8)
pods["payments-0"].start_process(), pods["payments-0"].wait_until_started()
set_listed_nodes(nodes, new_shards)  # Step 3.
client.join()
assert wait_until_healthy() and all(confirmed_nonces[key] for key in keys)
log("the 20 charges by instance:", select_values("payments", f"SELECT count(*) FROM charges WHERE key IN {tuple(keys)}"))
report_result({"confirmed_charges_missing_at_owner": 0}, {"confirmed_charges_missing_at_owner": count_missing_charges(pods["booking-0"], keys)})
