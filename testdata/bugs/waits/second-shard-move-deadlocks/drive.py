"""Moves shards away from booking-1 twice. During step 1 of the second move, a run in one moving shard calls another one."""
from cluster import IS_CONTROL, wait_until
from listed_cluster import run_case

INITIAL_SHARDS = {"booking-1": "0-1021", "booking-2": "1022", "booking-3": "1023"}
FIRST_MOVE = {**INITIAL_SHARDS, "booking-1": "0-511", "booking-2": "512-1022"}
SECOND_MOVE = {**FIRST_MOVE, "booking-1": "0-255", "booking-3": "256-511,1023"}


def execute_case(cluster):
    get_key = lambda shard: cluster.send_to_booking("key", shard=shard)
    read_output = lambda *arguments: cluster.run_command(*arguments, is_quiet=True).stdout
    if not IS_CONTROL:  # The stored idempotency key makes booking-1 a former owner.
        cluster.require_state(cluster.submit_booking(get_key(600)), "done")
    cluster.distribute_directory(FIRST_MOVE, ["booking-1"])
    wait_until("the release", lambda: cluster.run_command("status", "--instance", "booking-1", is_quiet=True).returncode == 0)
    cluster.distribute_directory(FIRST_MOVE, cluster.nodes)
    cluster.wait_until_ready()

    call_id = cluster.submit_booking(get_key(300), detail=get_key(400))
    wait_until("the booking runs", lambda: cluster.get_status(call_id)["state"] == "running")
    cluster.distribute_directory(SECOND_MOVE, ["booking-1"])
    wait_until("booking-1 waits for the run", lambda: "open runs" in read_output("status", "--json"))
    wait_until("a partial release", lambda: "shards 300 " in read_output("status", "--json"), 8, is_required=False)
    cluster.send_signal(call_id, "approval", "approved")
    status = cluster.wait_for_result(call_id, 35)
    cluster.run_command("calls", "list")
    cluster.run_command("status", "--problems")
    return "done", status["state"]


run_case(execute_case, INITIAL_SHARDS)
