"""A lost run charged through CallAndWait with the run's idempotency key. Its call is resolved as pending without --force."""
from harness import IS_CONTROL, require_condition, wait_until
from harness.services import list_sources
from harness.services.scripted import build_child_step, end_outage, make_call, run_case, set_up_case, start_outage
from harness.services.scripted.restore import count_charges, resolve_as_pending, restore_booking, start_services, take_backup, wait_for_second_charge

set_up_case(extensions=list_sources("scripted", "charging_handlers.go"))

def run_restore():
    start_services()
    take_backup()
    start_outage("trucks", "retry")  # The run stays open after its charge.
    steps = [build_child_step("charge", "payments.charge", "deposit")] if IS_CONTROL else []
    call_id = make_call("front-1", "booking.flow", {"token": "deposit", "dependency": "trucks", "steps": steps})
    require_condition(wait_until(count_charges, 15), "the first charge commits")
    restore_booking()
    end_outage("trucks")
    resolve_as_pending("front-1", call_id)
    return {"charge_count": 1}, {"charge_count": wait_for_second_charge()}

run_case(run_restore)
