"""A booking waits for a hold that another booking has submitted, and the operator cancels both with one filter. The first such booking must be
cancelled without its fallback. The second is past DisableCancel, so its hold must stay open. The control selects only the bookings."""
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "..", "harness", "undoing"))
from cluster import IS_CONTROL
from connector_cluster import run_case
from listings import cancel_unless_protected, list_open_calls, wait_for_running_call, wait_for_waiting_handler


def execute_case(cluster):
    cluster.require_state(cluster.submit_booking("a0", detail="hold-and-finish"), "done")
    wait_for_running_call(cluster, "payments.hold")
    wait_for_waiting_handler(cluster, booking_id := cluster.submit_booking("b0", detail="await-existing-hold"))
    for method in ("booking.book", "*") if IS_CONTROL else ("*",):
        cluster.run_command("cancel", "--method", method, "--yes").check_returncode()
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
