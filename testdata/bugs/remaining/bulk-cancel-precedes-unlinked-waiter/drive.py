"""A booking waits for a hold that another booking has submitted. The operator cancels both with one filter, which should skip the hold
while the booking is open. DisableCancel keeps it open, which removes the race between the two cancels. The control selects only the booking."""
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "..", "undoing", "harness"))
from cluster import IS_CONTROL
from connector_cluster import run_case
from listings import list_open_calls, wait_for_running_call, wait_for_waiting_handler


def execute_case(cluster):
    cluster.require_state(cluster.submit_booking("a1", detail="hold-and-finish"), "done")
    wait_for_running_call(cluster, "payments.hold")
    booking_id = cluster.submit_booking("b1", detail="await-existing-hold")
    wait_for_waiting_handler(cluster, booking_id)
    cluster.run_command("cancel", "--method", "booking.book" if IS_CONTROL else "*", "--yes")
    if all(call.get("cancel_requested") for call in list_open_calls(cluster, "payments.hold")):
        cluster.wait_for_result(booking_id)
    return [], cluster.list_effects("booking", "b1")


run_case(execute_case)
