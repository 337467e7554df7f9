"""Follows "Move shards" of docs/operations.md while a hold expires in 15 s. The call that confirms it and cancels its timer arrives just after step 1."""
import time
from cluster import IS_CONTROL, wait_until
from listed_cluster import run_case

OLD_SHARDS = {"booking-1": "0-1021", "booking-2": "1022", "booking-3": "1023", "payments-1": ""}
NEW_SHARDS = {**OLD_SHARDS, "booking-1": "0", "booking-2": "1-1022"}


def execute_case(cluster):
    cluster.require_state(cluster.submit_booking("b1"), "done")
    if IS_CONTROL:
        cluster.send_request("payments-1", "wait-for-confirmation", id=cluster.send_request("payments-1", "confirm", booking="b1"))
    cluster.distribute_directory(NEW_SHARDS, ["booking-1"])
    start_time = time.time()
    call_id = cluster.send_request("payments-1", "confirm", booking="b1")
    wait_until("the release", lambda: cluster.run_command("status", "--instance", "booking-1", is_quiet=True).returncode == 0)
    print(f"booking-1 released the shards {time.time() - start_time:.1f} s after step 1")
    for booking, effect in cluster.read_rows("booking")["booking-1"]:
        cluster.send_request("booking-2", "insert", booking=booking, effect=effect)
    cluster.distribute_directory(NEW_SHARDS, cluster.nodes)
    return "confirmed", cluster.send_request("payments-1", "wait-for-confirmation", id=call_id)


run_case(execute_case, OLD_SHARDS)
