"""Moves shards 256-511 while an open run of one of them calls Submit with an idempotency key of one of them.
In the control, that key belongs to a shard that does not move."""
import itertools
from cluster import IS_CONTROL, wait_until
from listed_cluster import run_case

OLD_SHARDS = {"booking-1": "0-511", "booking-2": "512-767", "booking-3": "768-1023", "payments-1": ""}
NEW_SHARDS = {**OLD_SHARDS, "booking-1": "0-255", "booking-2": "256-767"}


def execute_case(cluster):
    find_key = lambda shards: next(key for key in map("b{}".format, itertools.count()) if cluster.send_request("booking-1", "shard", key=key) in shards)
    booking = find_key(range(256, 512))
    call_id = cluster.submit_booking(booking, detail=find_key(range(256)) if IS_CONTROL else booking)
    wait_until("the run starts", lambda: cluster.get_status(call_id)["state"] == "running")
    cluster.distribute_directory(NEW_SHARDS, ["booking-1"])  # Step 1 of "Move shards" in docs/operations.md.
    read_status = lambda: cluster.run_command("status", "--instance", "booking-1", is_quiet=True)
    wait_until("the release waits for the run", lambda: "open runs have finished" in read_status().stdout)
    cluster.set_flag("approved")
    is_released = bool(wait_until("the end of step 1", lambda: read_status().returncode == 0, 15, is_required=False))
    cluster.distribute_directory(NEW_SHARDS, cluster.nodes)  # Step 3.
    state = cluster.wait_for_result(call_id, 15)["state"]
    cluster.run_command("status")
    return "released True, state done", f"released {is_released}, state {state}"


run_case(execute_case, OLD_SHARDS)
