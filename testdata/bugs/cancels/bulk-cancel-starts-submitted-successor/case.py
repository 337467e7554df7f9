"""A booking has a running child, and has submitted a charge with the child's ordering key. The operator cancels all three with one filter.
The control cancels the charge in an earlier command."""
from harness import IS_CONTROL, wait_or_raise
from harness.services.workflow.connectors import run_case, set_up_case
from harness.services.workflow.scenarios.bulk_cancels import list_open_calls, wait_for_running_call

set_up_case("bulk_cancels")
ROUND_COUNT = 5


def execute_case(cluster):
    for index in range(ROUND_COUNT):
        cluster.wait_for_progress(cluster.submit_booking(f"b{index}", detail="hold-then-charge"), "submitted")
        wait_for_running_call(cluster, "payments.hold")
        for method in ("payments.charge", "*") if IS_CONTROL else ("*",):
            cluster.run_cli("cancel", "--method", method, "--yes", is_quiet=index > 0)
        wait_or_raise(lambda: not list_open_calls(cluster), 30, "no open call")
    return {"charge_count": 0}, {"charge_count": sum(map(len, cluster.read_rows("payments").values()))}


run_case(execute_case)
