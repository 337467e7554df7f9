"""A booking waits for a hold that another booking has submitted, and the operator cancels both with one filter. The first such booking must be
cancelled without its fallback. The second is past DisableCancel, so its hold must stay open. The control selects only the bookings."""
from harness import IS_CONTROL
from harness.services.workflow.connectors import run_case, set_up_case
from harness.services.workflow.scenarios.bulk_cancels import cancel_unless_protected, list_open_calls, wait_for_running_call, wait_for_waiting_handler

set_up_case("bulk_cancels")


def execute_case(cluster):
    cluster.require_state(cluster.submit_booking("a0", detail="hold-and-finish"), "done")
    wait_for_running_call(cluster, "payments.hold")
    wait_for_waiting_handler(cluster, booking_id := cluster.submit_booking("b0", detail="await-existing-hold"))
    for method in ("booking.book", "*") if IS_CONTROL else ("*",):
        cluster.run_cli("cancel", "--method", method, "--yes").check_returncode()
    first_state = cluster.wait_for_result(booking_id)["state"]

    cluster.require_state(cluster.submit_booking("a1", detail="hold-and-finish"), "done")
    wait_for_running_call(cluster, "payments.hold")
    booking_id = cluster.submit_booking("b1", detail="disable-cancel-then-await-existing-hold")
    wait_for_waiting_handler(cluster, booking_id)
    cancel_unless_protected(cluster, "--method", "booking.book" if IS_CONTROL else "*")
    if all(call.get("cancel_requested") for call in list_open_calls(cluster, "payments.hold")):
        cluster.wait_for_result(booking_id)
    return ("cancelled", []), (first_state, cluster.list_effects("booking", "b0") + cluster.list_effects("booking", "b1"))


run_case(execute_case)
