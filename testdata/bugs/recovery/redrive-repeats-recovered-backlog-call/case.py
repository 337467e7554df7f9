"""A backup of the caller has a charge in its backlog, because payments is down. In the lost commits, that charge fails and its re-drive succeeds.
After the restore, `redrive` must refuse the recovered failure without --force. In the control, the charge is bound in the backup."""
import json, signal

from harness import IS_CONTROL, log_event, require_condition, wait_until
from harness.services.scripted import (
    end_outage, get_status, make_call, redrive_call, run_case, run_cli, set_up_case, start_nodes, start_outage, stop_nodes, wait_for_final_state)
from harness.services.scripted.restore import count_charges, restore_booking, start_services, take_backup

set_up_case()

def run_redrive():
    start_services()
    start_outage("provider", "retry")
    if not IS_CONTROL:  # Trigger: the charge has no callee in the backup.
        stop_nodes(["payments-1"], signal.SIGTERM)
    call_id = make_call("booking.0", "payments.charge", {"token": "deposit", "dependency": "provider"})
    if IS_CONTROL:
        require_condition(wait_until(lambda: get_status("booking.0", call_id)["state"] == "running", 20), "the charge is bound")
    take_backup()
    start_outage("provider", "the provider refuses the charge")
    if not IS_CONTROL:
        require_condition(start_nodes(["payments-1"]), "payments-1 starts")
    require_condition(wait_for_final_state("booking.0", call_id, 40)["state"] == "failed", "the charge fails")
    end_outage("provider")
    redrive_id = require_condition(wait_until(lambda: redrive_call(call_id), 10), "the first re-drive is accepted")
    require_condition(wait_for_final_state("booking.0", redrive_id)["state"] == "done" and count_charges() == 1, "the re-drive charges once")
    exit_code, _ = restore_booking()
    require_condition(exit_code == 0 and wait_for_final_state("booking.0", call_id)["state"] == "failed", "the recovery finds the failure")

    def redrive_by_filter():
        results = json.loads(run_cli("redrive", "--method", "payments.charge", "--yes", "--json", is_printed=True).stdout)
        return [result for result in results if "OnResult" not in result.get("reason", "")]

    result, = require_condition(wait_until(redrive_by_filter, 10), "the filter selects the failed charge")
    if result.get("new_call_id"):
        log_event("second re-drive:", wait_for_final_state("booking.0", result["new_call_id"]))
    return {"charges": 1}, {"charges": count_charges()}

run_case(run_redrive)
