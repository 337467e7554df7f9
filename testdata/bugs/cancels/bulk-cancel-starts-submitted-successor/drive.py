"""A booking has a running child, and has submitted a charge with the child's ordering key. The operator cancels all three with one filter.
The control cancels the charge in an earlier command."""
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "..", "harness", "undoing"))
from cluster import IS_CONTROL, wait_until
from connector_cluster import run_case
from listings import list_open_calls, wait_for_running_call

ROUND_COUNT = 5


def execute_case(cluster):
    for index in range(ROUND_COUNT):
        cluster.wait_for_progress(cluster.submit_booking(f"b{index}", detail="hold-then-charge"), "submitted")
        wait_for_running_call(cluster, "payments.hold")
        for method in ("payments.charge", "*") if IS_CONTROL else ("*",):
            cluster.run_command("cancel", "--method", method, "--yes", is_quiet=index > 0)
        wait_until("no open call", lambda: not list_open_calls(cluster))
    return {"charge_count": 0}, {"charge_count": sum(map(len, cluster.read_rows("payments").values()))}


run_case(execute_case)
