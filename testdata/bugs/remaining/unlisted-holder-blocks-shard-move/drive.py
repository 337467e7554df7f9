"""A booking waits for a descendant in its own shard while that shard moves, and the descendant's caller gets a directory without the
old owner. In the control, that directory still lists it."""
from cluster import IS_CONTROL, wait_until
from listed_cluster import run_case

OLD_SHARDS = {"booking-1": "0-1021", "booking-2": "1022", "booking-3": "1023", "payments-1": None}
NEW_SHARDS = {**OLD_SHARDS, "booking-1": "0", "booking-2": "1-1022"}
UNLISTED_SHARDS = {"booking-2": "0-1022", "booking-3": "1023", "payments-1": None}


def execute_case(cluster):
    call_id = cluster.submit_booking("b1")
    wait_until("the charge has started", lambda: cluster.list_effects("payments", "b1"))
    cluster.distribute_directory(NEW_SHARDS if IS_CONTROL else UNLISTED_SHARDS, ["payments-1"])
    cluster.distribute_directory(NEW_SHARDS, ["booking-1", "booking-2", "booking-3"])
    wait_until("booking-1 waits for the run", lambda: "open runs" in cluster.run_command("status", "--json", is_quiet=True).stdout)
    cluster.set_flag("continue")
    state = cluster.wait_for_result(call_id, 25)["state"]
    cluster.run_command("status")
    cluster.distribute_directory(NEW_SHARDS, ["payments-1"])
    cluster.require_state(call_id, "done")  # Listing the old owner again ends the wait.
    return "done", state


run_case(execute_case, OLD_SHARDS)
