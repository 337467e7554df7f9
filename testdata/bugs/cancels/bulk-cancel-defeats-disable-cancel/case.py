"""A booking has called DisableCancel, and waits for a child with its routing key. The operator cancels by that key.
In the control, the filter omits the child."""
from harness import IS_CONTROL
from harness.services.workflow.connectors import run_case, set_up_case
from harness.services.workflow.scenarios.bulk_cancels import cancel_unless_protected

set_up_case()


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
