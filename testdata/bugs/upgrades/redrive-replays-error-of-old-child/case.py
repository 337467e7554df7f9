"""Under 6209476b, two bookings return the error of their only child: attempt_timeout and terminated. After the upgrade and the outage,
their re-drives must repeat the children. In the control, the bookings return an error of their own instead."""
from harness import IS_CONTROL, wait_or_raise
from harness.services.workflow.connectors import run_case, set_up_case
from harness.services.workflow.scenarios.bulk_cancels import list_open_calls

set_up_case(revisions=("6209476b", None))


def execute_case(cluster):
    cluster.set_flag("outage")
    if IS_CONTROL:
        cluster.set_flag("own-error")
    call_ids = {booking: cluster.submit_booking(booking) for booking in ("timed-out", "terminated")}
    [payout] = wait_or_raise(
        lambda: [call for call in list_open_calls(cluster, "payments.pay-out") if call["state"] == "running"], 30, "the payout runs")
    cluster.run_cli("terminate", payout["call_id"], "--yes").check_returncode()
    for call_id in call_ids.values():
        print(cluster.require_state(call_id, "failed"))
    cluster.upgrade_services(2)
    cluster.set_flag("outage", False)
    actual = {}
    for booking, call_id in call_ids.items():
        for _ in range(3):  # The first re-drive may only report the terminated child.
            call_id = cluster.redrive_call(call_id)
            print(booking, status := cluster.wait_for_result(call_id))
            if status["state"] != "failed":
                break
        actual[booking] = (status["state"], cluster.list_effects("payments", booking))
    return {booking: ("done", ["paid"]) for booking in call_ids}, actual


run_case(execute_case)
