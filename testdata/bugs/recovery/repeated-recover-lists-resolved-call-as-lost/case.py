"""After a restore, the operator completes the work of an abandoned run, resolves its call as done, and repeats `recover` for a peer that was down."""
from harness import IS_CONTROL, log_event, require_condition, wait_until
from harness.services.scripted import (
    destroy_nodes, find_leader, get_status, list_nodes, make_call, recover_instance, restore_backup, run_case, run_cli, send_to_instance, set_up_case,
    start_cluster, start_nodes, stop_nodes, summarize_report)

set_up_case()

def list_lost_effects():
    exit_code, report = recover_instance("booking.0", "--timeout", "4s")
    log_event("recover: exit code", exit_code, summarize_report(report))
    return [entry["call_id"] for entry in report["lost_effects"]]

def complete_call(call_id):
    send_to_instance("booking.0", "execute", statement=f"INSERT INTO effects VALUES ('booking', 'flow', '{call_id}')")
    run_cli("resolve", call_id, "--state", "done", "--response", '"booking"', "-i", "front-1", is_printed=True).check_returncode()

def run_recovery():
    start_cluster({"front": {"node_count": 1}, "payments": {"node_count": 1}, "booking": {"node_count": 3, "instances": 1}})
    call_id = make_call("front-1", "booking.flow", {"token": "booking", "steps": [{"kind": "sleep", "name": "wait", "duration_ms": 600_000}]})
    require_condition(wait_until(lambda: get_status("front-1", call_id)["state"] == "running", 20), "the call runs")
    run_cli("backup", "--database", find_leader("booking.0").get_database_path("booking.0"), "backup.db").check_returncode()
    destroy_nodes(list_nodes("booking"))
    stop_nodes(["payments-1"])
    restore_backup("backup.db", "booking-1", "booking.0")
    require_condition(start_nodes(list_nodes("booking")), "the nodes start")
    require_condition(not list_lost_effects(), "the first report has no lost effect")
    if not IS_CONTROL:  # Trigger.
        complete_call(call_id)
    require_condition(start_nodes(["payments-1"]), "payments-1 returns")
    return {"lost_effects": []}, {"lost_effects": list_lost_effects()}

run_case(run_recovery)
