"""A callee loses the commit of a handler whose call to payments has taken effect. The operator sends the call in doubt again.

By default a short handler calls Method.Call. HANDLER=long makes that call in the CommitFunc of a long handler."""
import os

from harness import IS_CONTROL, log_event, require_condition, wait_until
from harness.services.scripted import (
    build_child_step, count_effects, destroy_nodes, end_outage, find_leader, get_status, list_nodes, make_call, recover_instance, restore_backup, run_case,
    run_cli, set_up_case, start_cluster, start_nodes, start_outage, stop_nodes, summarize_report)

set_up_case()

def run_resubmission():
    start_cluster({service: {"node_count": 3 if service == "booking" else 1, "instances": 1} for service in ("front", "booking", "payments")})
    charge = build_child_step("charge", "payments.charge", "deposit")
    start_outage("gate", "retry")
    if IS_CONTROL:
        method, request = "booking.flow", {"steps": [{"kind": "do", "name": "gate", "request": {"token": "gate", "dependency": "gate"}}, charge]}
    else:  # Trigger: Method.Call instead of Method.CallChild.
        method, request = "booking.flow" if os.environ.get("HANDLER") == "long" else "booking.hold", {"dependency": "gate", "calls": [charge]}
    call_id = make_call("front.0", method, {"token": "booking", **request}, delay_ms=1500)
    run_cli("backup", "--database", find_leader("booking.0").get_database_path("booking.0"), "backup.db").check_returncode()
    require_condition(wait_until(lambda: get_status("front.0", call_id)["state"] == "running", 10), "the call runs")
    stop_nodes(["front-1"])
    end_outage("gate")
    require_condition(wait_until(lambda: count_effects("payments")["charge:deposit"], 20), "the deposit is charged")
    destroy_nodes(list_nodes("booking"))
    restore_backup("backup.db", "booking-1", "booking.0")
    require_condition(start_nodes(["front-1", *list_nodes("booking")]), "the nodes start")
    exit_code, report = recover_instance("booking.0")
    log_event("recover: exit code", exit_code, summarize_report(report))
    require_condition(get_status("front.0", call_id)["state"] == "in_doubt" and not count_effects("booking"), "the call is in doubt, and has no effect")
    run_cli("calls", "show", call_id, is_printed=True)
    run_cli("resolve", call_id, "--state", "pending", is_printed=True)
    wait_until(lambda: count_effects("payments")["charge:deposit"] > 1, 5)
    run_cli("calls", "list", "--state", "in_doubt", is_printed=True)
    return "1 charge(s)", f"{count_effects('payments')['charge:deposit']} charge(s)"

run_case(run_resubmission)
