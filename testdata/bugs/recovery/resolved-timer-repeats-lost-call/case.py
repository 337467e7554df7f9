"""A timer of the backup fires in the lost commits, and its hook charges. After the restore, the operator runs the example of `resolve --help`,
without --force. That must be refused, or the hook's call must start in doubt. In the control, the timer has fired before the backup."""
from harness import IS_CONTROL, require_condition, wait_until
from harness.services.scripted import build_child_step, end_outage, run_case, run_cli, send_to_instance, set_up_case, start_outage
from harness.services.scripted.restore import count_charges, restore_booking, start_services, take_backup

set_up_case()
TIMER_DELAY_MS = 4000

def run_resolve():
    start_services()
    start_outage("reminder", "retry")  # The hook cannot commit before the backup, however slow the machine is.
    request = {"token": "reminder", "dependency": "reminder", "calls": [build_child_step("deposit", "payments.charge", "deposit")]}
    send_to_instance("booking.0", "timer", delay_ms=TIMER_DELAY_MS, requests=[request])
    if not IS_CONTROL:  # Trigger: the timer is pending in the backup.
        take_backup()
    end_outage("reminder")
    require_condition(wait_until(lambda: count_charges() == 1, 40), "the timer's hook charges")
    if IS_CONTROL:
        take_backup()
    exit_code, report = restore_booking()
    require_condition(exit_code == 0 and (IS_CONTROL or len(report["lost_calls"]) == 1), "the report is complete, and lists the lost charge")
    timer_ids = run_cli("calls", "list", "--state", "in_doubt", "--method", "timer:*", "--ids", "--limit", "100000").stdout
    require_condition(IS_CONTROL or timer_ids.strip(), "the timer is in doubt")
    run_cli("resolve", "--state", "pending", "-", input_text=timer_ids, is_printed=True)
    wait_until(lambda: count_charges() > 1, 5)
    return {"charges": 1}, {"charges": count_charges()}

run_case(run_resolve)
