"""A child charges, fails with an outage, and cannot release its hold. Its re-drive is refused because of that release.
The parent sends an invoice after any error but the outage. In the control, the release succeeds."""
from harness import IS_CONTROL
from harness.services.workflow.connectors import run_case, set_up_case

set_up_case("sagas")


def execute_case(cluster):
    cluster.set_flag("outage-insure")
    if not IS_CONTROL:
        cluster.set_flag("outage-release")
    cluster.require_state(call_id := cluster.submit_booking("b1", detail="pay-or-invoice"), "failed")
    cluster.set_flag("outage-insure", False)
    print(status := cluster.wait_for_result(cluster.redrive_call(call_id)))
    assert status["state"] == "done" or not IS_CONTROL and "redrive_refused" in status["error"], status
    return ["charge"], [effect for effect in cluster.list_effects("payments", "b1") if effect in ("charge", "invoice")]


run_case(execute_case)
