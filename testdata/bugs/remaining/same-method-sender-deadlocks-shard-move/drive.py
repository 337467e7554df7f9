"""Follows "Move shards" of docs/operations.md while a booking in a moving shard waits for an approval, which another call of the same
method sends. The control omits the move."""
from cluster import IS_CONTROL, wait_until
from listed_cluster import run_case

OLD_SHARDS = {"booking-1": "0-1021", "booking-2": "1022", "booking-3": "1023"}
NEW_SHARDS = {**OLD_SHARDS, "booking-1": "0", "booking-2": "1-1022"}


def execute_case(cluster):
    call_id = cluster.submit_booking("b1")
    cluster.wait_for_progress(call_id, "waiting")
    if not IS_CONTROL:
        cluster.distribute_directory(NEW_SHARDS, ["booking-1"])
        wait_until("booking-1 waits for the run", lambda: "open runs" in cluster.run_command("status", "--json", is_quiet=True).stdout)
    cluster.send_to_booking("approve", booking="b1", id=call_id)
    status = cluster.wait_for_result(call_id, 25)
    cluster.run_command("calls", "list")
    return "done", status["state"]


run_case(execute_case, OLD_SHARDS)
