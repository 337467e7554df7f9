"""Two charged bookings are cancelled, and their refunds fail. One refund is made by a timer that OnCompensate has set, and the other by the
OnResult hook of a first compensation. In the control, OnCompensate makes the refunds itself."""
from harness import IS_CONTROL
from harness.services.workflow.connectors import run_case, set_up_case
from harness.services.workflow.scenarios.refunds import book_and_cancel, get_diagnosis, wait_for_failed_refunds

set_up_case("refunds")


def execute_case(cluster):
    call_ids = [book_and_cancel(cluster, f"refused-{detail}-", "" if IS_CONTROL else detail)[0] for detail in ("timer", "void-first")]
    wait_for_failed_refunds(cluster, 2)
    print("rows:", cluster.read_rows("payments"))
    return [], [diagnosis for call_id in call_ids if "was undone" in (diagnosis := get_diagnosis(cluster, call_id))]


run_case(execute_case)
