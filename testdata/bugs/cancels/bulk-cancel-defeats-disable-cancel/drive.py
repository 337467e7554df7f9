"""A booking has called DisableCancel, and waits for a child with its routing key. The operator cancels by that key.
In the control, the filter omits the child."""
from cluster import IS_CONTROL
from connector_cluster import run_case


def execute_case(cluster):
    call_id = cluster.submit_booking("b1")
    cluster.wait_for_progress(call_id, "capturing")
    cluster.run_command("cancel", "--routing-key", "b1", "--yes", *(["--method", "booking.book"] if IS_CONTROL else []))
    cluster.wait_for_result(call_id, 2)
    cluster.set_flag("provider-answered")
    status = cluster.wait_for_result(call_id)
    print(status)
    return "done", status["state"]


run_case(execute_case)
