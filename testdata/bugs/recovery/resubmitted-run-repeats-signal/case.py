"""A lost run sent a signal to a call of another instance, with an idempotency key from a step. The receiver charges once per signal.
The run's call is resolved as pending without --force. The control restarts the sender on an intact disk."""
import pathlib

from harness import IS_CONTROL, log_event, require_condition, wait_until
from harness.build import get_case_path
from harness.services.scripted import (
    destroy_nodes, end_outage, get_status, make_call, nodes, recover_instance, restore_backup, run_case, run_cli, set_up_case, start_cluster, start_nodes,
    start_outage, stop_nodes, wait_for_final_state)
from harness.services.scripted.restore import resolve_as_pending

set_up_case(extensions=[get_case_path("case.go")])

def count_external_effects(token):
    path = pathlib.Path("external-effects")
    return path.read_text().split().count(token) if path.exists() else 0

def build_do_step(name, token):
    return {"kind": "do", "name": name, "request": {"token": token}}

def run_restore():
    start_cluster({"front": {"node_count": 1}, "booking": {"node_count": 2, "replicas": 1}, "payments": {"node_count": 1}})
    steps = [build_do_step("start", "started")]
    for index in range(3):
        steps += [{"kind": "wait_for_signal", "name": f"signal-{index}"}, build_do_step(f"charge-{index}", "charge")]
    receiver_id = make_call("booking-2", "payments.flow", {"token": "plan", "steps": steps})
    require_condition(wait_until(lambda: count_external_effects("started"), 30), "the receiver starts")
    run_cli("backup", "--database", nodes["booking-1"].get_database_path("booking-1"), "backup.db").check_returncode()
    start_outage("trucks", "retry")  # The run stays open after its signal.
    send_step = {"kind": "send_signal", "name": "send", "request": {"token": receiver_id}}
    # The token b1 is the routing key, and belongs to booking-1.
    call_id = make_call("front-1", "booking.flow", {"token": "b1", "dependency": "trucks", "steps": [send_step]})
    require_condition(wait_until(lambda: count_external_effects("charge"), 30), "the first signal arrives")
    if IS_CONTROL:
        stop_nodes(["booking-1"])
    else:
        destroy_nodes(["booking-1"]), restore_backup("backup.db", "booking-1", "booking-1")
    require_condition(start_nodes(["booking-1"]), "booking-1 starts")
    if not IS_CONTROL:
        recover_instance("booking-1")
    end_outage("trucks")
    if IS_CONTROL or resolve_as_pending("front-1", call_id):
        log_event("sender:", wait_for_final_state("front-1", call_id, 30), "receiver:", get_status("booking-2", receiver_id))
    wait_until(lambda: count_external_effects("charge") > 1, 15)
    return {"charge_count": 1}, {"charge_count": count_external_effects("charge")}

run_case(run_restore)
