"""A child charges, fails with an outage, and cannot release its hold, so its re-drive is refused. The parent waits for it with Method.Wait
in a goroutine, and sends an invoice after any error but the outage. In the control, the release succeeds."""
from harness import IS_CONTROL
from harness.services.workflow.connectors import run_case, set_up_case

set_up_case("payment_waits")


def execute_case(cluster):
    cluster.set_flag("outage-insure")
    if not IS_CONTROL:
        cluster.set_flag("outage-release")
    cluster.require_state(call_id := cluster.submit_booking("b1", detail="goroutine"), "failed")
    cluster.set_flag("outage-insure", False)
    print(cluster.wait_for_result(cluster.redrive_call(call_id)))
    return ["charge"], [effect for effect in cluster.list_effects("payments", "b1") if effect in ("charge", "invoice")]


run_case(execute_case)
