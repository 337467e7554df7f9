"""A delayed WithSameInstanceAs call follows a call with a routing key to the only instance of payments. Before it is due, a second
instance is listed, and neither has shards. In the control, payments-1 is listed with shards 0-1023."""
from harness import IS_CONTROL, wait_or_raise, wait_until
from harness.services.workflow import FINAL_STATES
from harness.services.workflow.listed import run_case, set_up_case

set_up_case()
OLD_SHARDS = {"booking-1": "", "payments-1": ""}
NEW_SHARDS = {**OLD_SHARDS, "payments-1": "0-1023" if IS_CONTROL else "", "payments-2": ""}


def execute_case(cluster):
    read_state = lambda call_id: cluster.send_request("booking-1", "state", id=call_id)
    hold_id = cluster.send_request("booking-1", "hold")
    wait_or_raise(lambda: read_state(hold_id) == "done", 30, "the hold is done")
    release_id = cluster.send_request("booking-1", "release", id=hold_id)
    cluster.add_node("payments-2")
    cluster.distribute_directory(NEW_SHARDS, cluster.nodes)
    cluster.start_node("payments-2")
    if not wait_until(lambda: read_state(release_id) in FINAL_STATES, 30) or read_state(release_id) != "done":
        cluster.run_cli("status", "--problems")
        cluster.run_cli("calls", "show", release_id)
    return ("done", ["held", "released"]), (read_state(release_id), [row[1] for row in cluster.send_request("payments-1", "effects")["payments-1"]])


run_case(execute_case, OLD_SHARDS)
