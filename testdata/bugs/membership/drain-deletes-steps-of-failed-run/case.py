"""A booking charges a deposit on booking-2, and then fails. Its caller can re-drive it, and only booking-2 has its steps. `drain booking-2` must
either wait for that re-drive or leave it possible. In the control, the re-drive precedes the drain."""
import signal

from harness import IS_CONTROL, log_event, require_condition, wait_until
from harness.services.scripted import (
    build_child_step, count_effects, define_cluster, edit_directory, end_outage, make_call, redrive_call, run_case, run_cli, send_to_instance,
    set_up_case, start_defined_cluster, start_outage, stop_nodes, wait_for_final_state)

set_up_case()

def remove_booking_shards(directory):
    for entry in directory["instances"]:
        if entry["service"] == "booking":
            del entry["shards"]

def remove_second_node(directory):
    directory["instances"] = [entry for entry in directory["instances"] if entry["name"] != "booking-2"]

def fail_booking_on_second_node():
    """Returns the token and the id of a failed call that booking-2 has run."""
    for token in map(str, range(200)):
        steps = [build_child_step("deposit", "payments.charge", token), {"kind": "do", "name": "dock", "request": {"token": token, "dependency": "docks"}}]
        call_id = make_call("front-1", "booking.flow", {"token": token, "steps": steps}, omits_routing_key=True)
        require_condition(wait_for_final_state("front-1", call_id)["state"] == "failed", "the booking fails")
        if send_to_instance("booking-2", "select", statement="SELECT 1 FROM results"):
            return token, call_id
    require_condition(False, "booking-2 runs a booking")

def redrive_booking(call_id):
    redrive_id = require_condition(wait_until(lambda: redrive_call(call_id), 10), "the caller accepts the re-drive")
    log_event("re-drive:", status := wait_for_final_state("front-1", redrive_id))
    return status["state"]

def run_drain():
    define_cluster({"front": {"node_count": 1}, "booking": {"node_count": 2, "replicas": 1}, "payments": {"node_count": 1}})
    edit_directory(remove_booking_shards)
    start_defined_cluster()
    start_outage("docks", "the dock system is down")
    token, call_id = fail_booking_on_second_node()
    end_outage("docks")
    state = redrive_booking(call_id) if IS_CONTROL else None
    if run_cli("drain", "booking-2", "--wait", "20s", is_printed=True).returncode == 0:  # Trigger: the failed run awaits its re-drive.
        edit_directory(remove_second_node)
        stop_nodes(["booking-2"], signal.SIGTERM)
    else:
        require_condition(not IS_CONTROL and run_cli("drain", "booking-2", "--undo").returncode == 0, "only a failed run delays the drain")
    return {"re-drive": "done", "charges": 1}, {"re-drive": state or redrive_booking(call_id), "charges": count_effects("payments")[f"charge:{token}"]}

run_case(run_drain)
