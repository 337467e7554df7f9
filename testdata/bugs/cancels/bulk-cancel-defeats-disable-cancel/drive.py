"""A booking has called DisableCancel, and waits for a child with its routing key. The operator cancels by that key.
In the control, the filter omits the child."""
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "..", "harness", "undoing"))
from cluster import IS_CONTROL
from connector_cluster import run_case
from listings import cancel_unless_protected


def execute_case(cluster):
    call_id = cluster.submit_booking("b1")
    cluster.wait_for_progress(call_id, "capturing")
    cancel_unless_protected(cluster, "--routing-key", "b1", *(["--method", "booking.book"] if IS_CONTROL else []))
    cluster.wait_for_result(call_id, 2)
    cluster.set_flag("provider-answered")
    status = cluster.wait_for_result(call_id)
    print(status)
    return "done", status["state"]


run_case(execute_case)
