"""A delayed WithSameInstanceAs call follows a call with a routing key to the only instance of payments. Before it is due, a second
instance is listed, and neither has shards. In the control, payments-1 is listed with shards 0-1023."""
from cluster import FINAL_STATES, IS_CONTROL, find_free_ports, wait_until
from listed_cluster import run_case

OLD_SHARDS = {"booking-1": "", "payments-1": ""}
NEW_SHARDS = {**OLD_SHARDS, "payments-1": "0-1023" if IS_CONTROL else "", "payments-2": ""}


def execute_case(cluster):
    read_state = lambda call_id: cluster.send_request("booking-1", "state", id=call_id)
    hold_id = cluster.send_request("booking-1", "hold")
    wait_until("the hold is done", lambda: read_state(hold_id) == "done")
    release_id = cluster.send_request("booking-1", "release", id=hold_id)
    for ports, port in zip((cluster.http_ports, cluster.peer_ports, cluster.admin_ports), find_free_ports(3)):
        ports["payments-2"] = port
    cluster.nodes.append("payments-2")
    cluster.distribute_directory(NEW_SHARDS, cluster.nodes)
    cluster.start_node("payments-2")
    if not wait_until("the release is final", lambda: read_state(release_id) in FINAL_STATES, 30, is_required=False) or read_state(release_id) != "done":
        cluster.run_command("status", "--problems")
        cluster.run_command("calls", "show", release_id)
    return ("done", ["held", "released"]), (read_state(release_id), [row[1] for row in cluster.send_request("payments-1", "effects")["payments-1"]])


run_case(execute_case, OLD_SHARDS)
