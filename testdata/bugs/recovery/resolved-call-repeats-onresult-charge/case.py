"""A call is open in the backup. In the lost commits it finished, and its OnResult hook charged. It is resolved as pending without --force."""
from harness import IS_CONTROL, require_condition, wait_until
from harness.services import list_sources
from harness.services.scripted import build_child_step, count_effects, end_outage, make_call, run_case, set_up_case, start_outage
from harness.services.scripted.restore import count_charges, resolve_as_pending, restore_booking, start_services, take_backup, wait_for_second_charge

set_up_case(extensions=list_sources("scripted", "charging_handlers.go"))

def run_restore():
    start_services()
    start_outage("trucks", "retry")
    request = {"token": "deposit", "dependency": "trucks"}
    if IS_CONTROL:  # The handler makes the charge instead of the hook.
        call_id = make_call("booking.0", "booking.charge", {**request, "calls": [build_child_step("charge", "payments.charge", "deposit")]})
    else:
        call_id = make_call("booking.0", "booking.hold", request)
    take_backup()
    end_outage("trucks")
    require_condition(wait_until(count_charges, 15), "the first charge commits")
    restore_booking()
    require_condition(not count_effects("booking"), "the restored database lacks the effect of the call")
    resolve_as_pending("booking.0", call_id)
    return {"charge_count": 1}, {"charge_count": wait_for_second_charge()}

run_case(run_restore)
