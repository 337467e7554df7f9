"""A run has reserved a truck in a Do step when its instance is restored. The customer cancels the call in doubt, and the operator resolves it
as pending, which ends it as cancelled. OnAbort must release the truck. In the control, the operator resolves it as cancelled."""
import os

from harness import IS_CONTROL, require_condition, wait_until
from harness.build import get_case_path
from harness.services.scripted import count_effects, get_status, make_call, run_case, run_cli, send_to_instance, set_up_case, wait_for_final_state
from harness.services.scripted.restore import restore_booking, start_services, take_backup

set_up_case(extensions=[get_case_path("case.go")])

def count_aborts():
    return count_effects("booking")["abort:booking"]

def run_resolve():
    start_services()
    steps = [{"kind": "do", "name": "truck", "request": {"token": "truck"}}, {"kind": "sleep", "name": "wait", "duration_ms": 600000}]
    call_id = make_call("front-1", "booking.flow", {"token": "booking", "steps": steps})
    require_condition(wait_until(lambda: os.path.exists("external-effects") and get_status("front-1", call_id)["state"] == "running", 20), "the step has run")
    take_backup()
    exit_code, report = restore_booking()
    require_condition(exit_code == 0 and len(report["abandoned_runs"]) == 1, "the recovery abandons the run")
    require_condition(wait_until(lambda: get_status("front-1", call_id)["state"] == "in_doubt", 10), "the call is in doubt")
    send_to_instance("front-1", "cancel", call_id=call_id)
    state = "cancelled" if IS_CONTROL else "pending"  # Trigger: the call is reopened before the cancel ends it.
    require_condition(run_cli("resolve", call_id, "--state", state, is_printed=True).returncode == 0, "resolve needs no --force")
    require_condition(wait_for_final_state("front-1", call_id)["state"] == "cancelled", "the call is cancelled")
    wait_until(count_aborts, 15)
    run_cli("status", is_printed=True)
    return {"OnAbort commits": 1}, {"OnAbort commits": count_aborts()}

run_case(run_resolve)
