"""A charge is retried at payments while its caller is restored, so the call is in doubt. A cancel then commits at the caller, which is connected
to payments. It must stop the handler, which can commit only several seconds later. In the control, the caller only restarts."""
from harness import IS_CONTROL, log_event, require_condition, wait_until
from harness.services.scripted import (
    end_outage, get_status, list_nodes, make_call, run_case, run_cli, send_to_instance, set_up_case, start_nodes, start_outage, stop_nodes,
    wait_for_final_state)
from harness.services.scripted.restore import count_charges, restore_booking, start_services, take_backup

set_up_case()
CANCEL_TIMEOUT_SECONDS = 8

def run_cancel():
    start_services()
    start_outage("provider", "retry")
    call_id = make_call("booking.0", "payments.charge", {"token": "deposit", "dependency": "provider"})
    require_condition(wait_until(lambda: get_status("booking.0", call_id)["state"] == "running", 20), "the charge is running")
    take_backup()
    if IS_CONTROL:
        stop_nodes(list_nodes("booking"))
        require_condition(start_nodes(list_nodes("booking")), "the nodes start")
    else:  # Trigger: the run belongs to an earlier incarnation of its caller.
        require_condition(restore_booking()[0] == 0, "the recovery is complete")
    send_to_instance("booking.0", "cancel", call_id=call_id)
    later_id = make_call("booking.0", "payments.hold", {"token": "later"})
    require_condition(wait_for_final_state("booking.0", later_id)["state"] == "done", "a later call reaches payments")
    log_event("after the cancel:", wait_for_final_state("booking.0", call_id, CANCEL_TIMEOUT_SECONDS))
    run_cli("cancel", call_id, is_printed=True)
    require_condition(count_charges() == 0, "the handler has not committed")
    end_outage("provider")
    run_cli("hooks", "retry")
    state = wait_for_final_state("booking.0", call_id, 40)["state"]
    return {"state": "cancelled", "charges": 0}, {"state": state, "charges": count_charges()}

run_case(run_cancel)
