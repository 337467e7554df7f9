"""A timer and a delayed charge are due in an hour when their instance is restored, so both are in doubt. `resolve --state pending` must set
them again for that time. In the control, the instance only restarts."""
from harness import IS_CONTROL, require_condition, wait_until
from harness.services.scripted import (
    count_effects, list_nodes, make_call, run_case, run_cli, send_to_instance, set_up_case, start_nodes, stop_nodes)
from harness.services.scripted.restore import count_charges, restore_booking, start_services, take_backup

set_up_case()
DELAY_MS = 3_600_000

def count_early_effects():
    return {"timer firings": count_effects("booking")["timer:expiry"], "charges": count_charges()}

def run_resolve():
    start_services()
    send_to_instance("booking.0", "timer", delay_ms=DELAY_MS, requests=[{"token": "expiry"}])
    make_call("booking.0", "payments.charge", {"token": "deposit"}, delay_ms=DELAY_MS)
    take_backup()
    if IS_CONTROL:
        stop_nodes(list_nodes("booking"))
        require_condition(start_nodes(list_nodes("booking")), "the nodes start")
    else:  # Trigger: both are reopened before their start time.
        require_condition(restore_booking()[0] == 0, "the recovery is complete")
        timer_ids, call_ids = (run_cli("calls", "list", "--state", "in_doubt", "--method", method, "--ids").stdout for method in ("timer:*", "payments.*"))
        require_condition(len(timer_ids.split()) == len(call_ids.split()) == 1, "the timer and the call are in doubt")
        require_condition(run_cli("resolve", "--state", "pending", "-", input_text=timer_ids + call_ids, is_printed=True).returncode == 0, "resolve succeeds")
    wait_until(lambda: all(count_early_effects().values()), 5)
    return {"timer firings": 0, "charges": 0}, count_early_effects()

run_case(run_resolve)
