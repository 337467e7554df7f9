"""A caller and its callee are both restored. The caller's backup has the call in its backlog, and the lost run has charged through a child."""
from harness import IS_CONTROL, log_event, require_condition, wait_until
from harness.services.scripted import (
    build_child_step, count_effects, destroy_nodes, find_leader, get_status, list_nodes, make_call, recover_instance, restore_backup, run_case, run_cli,
    set_up_case, start_cluster, start_nodes, summarize_report)

set_up_case()

def take_backup(instance):
    run_cli("backup", "--database", find_leader(instance).get_database_path(instance), instance + ".db").check_returncode()

def run_recovery():
    start_cluster({service: {"node_count": 1 if service == "payments" else 3, "instances": 1} for service in ("front", "booking", "payments")})
    call_id = make_call("front.0", "booking.flow", {"token": "booking", "steps": [
        build_child_step("charge", "payments.charge", "deposit"), {"kind": "sleep", "name": "pickup", "duration_ms": 600000}]}, delay_ms=3000)
    take_backup("booking.0")
    if not IS_CONTROL:  # Trigger: the call is unbound in the backup of its caller.
        take_backup("front.0")
    require_condition(wait_until(lambda: count_effects("payments")["charge:deposit"], 20), "the deposit is charged")
    if IS_CONTROL:
        take_backup("front.0")
    lost_names = list_nodes("front") + list_nodes("booking")
    destroy_nodes(lost_names)
    for service in ("booking", "front"):
        restore_backup(service + ".0.db", service + "-1", service + ".0")
        require_condition(start_nodes(list_nodes(service)), "the nodes start")
        exit_code, report = recover_instance(service + ".0", "--timeout", "2s")
        log_event(f"recover {service}.0: exit code", exit_code, summarize_report(report))
    require_condition(get_status("front.0", call_id)["state"] == "in_doubt" and not count_effects("booking"), "the call is in doubt, and has no effect")
    run_cli("resolve", call_id, "--state", "pending", is_printed=True)
    wait_until(lambda: count_effects("payments")["charge:deposit"] > 1, 5)
    return "1 charge(s)", f"{count_effects('payments')['charge:deposit']} charge(s)"

run_case(run_recovery)
