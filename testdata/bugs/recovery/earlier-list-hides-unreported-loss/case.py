"""An instance is lost twice. Its caller is down during the first recovery, so no report has listed the first loss's effect."""
from harness import IS_CONTROL, log_event, require_condition, wait_until
from harness.services.scripted import (
    destroy_nodes, find_leader, list_nodes, make_call, nodes, recover_instance, restore_backup, run_case, run_cli, set_up_case, start_cluster, start_nodes,
    stop_nodes, summarize_report, wait_for_final_state)

set_up_case()

def take_backup(path):
    run_cli("backup", "--database", require_condition(wait_until(lambda: find_leader("payments.0"), 20), "payments.0 runs").get_database_path("payments.0"), path).check_returncode()

def restore_instance(path):
    """Returns the call ids of the report's lost_effects."""
    destroy_nodes(list_nodes("payments"))
    restore_backup(path, "payments-1", "payments.0")
    require_condition(start_nodes([name for name in nodes if not nodes[name].is_running() and (name != "booking-1" or path == "second.db")]), "the nodes start")
    exit_code, report = recover_instance("payments.0", "--timeout", "4s")
    log_event("recover: exit code", exit_code, summarize_report(report))
    return [entry["call_id"] for entry in report["lost_effects"]]

def run_losses():
    start_cluster({"front": {"node_count": 1}, "booking": {"node_count": 1}, "payments": {"node_count": 3, "instances": 1}})
    take_backup("first.db")
    call_id = make_call("booking-1", "payments.charge", {"token": "deposit"})
    require_condition(wait_for_final_state("booking-1", call_id)["state"] == "done", "the call is done")
    if not IS_CONTROL:  # Trigger.
        stop_nodes(["booking-1"])
    lost_effects = restore_instance("first.db")
    take_backup("second.db")
    lost_effects += restore_instance("second.db")
    return {"lost_effects of both reports": [call_id]}, {"lost_effects of both reports": lost_effects}

run_case(run_losses)
