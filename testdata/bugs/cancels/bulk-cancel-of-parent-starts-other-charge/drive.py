"""A reservation waits for its child. An open booking has submitted a charge with the reservation's ordering key, and does not wait for it.
The operator cancels all four calls with one filter. The control cancels the charge in an earlier command."""
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "..", "harness", "undoing"))
from cluster import IS_CONTROL, wait_until
from connector_cluster import run_case
from listings import list_open_calls, wait_for_running_call

ROUND_COUNT = 5


def execute_case(cluster):
    for index in range(ROUND_COUNT):
        cluster.require_state(cluster.submit_booking(f"a{index}", detail="reserve-and-finish"), "done")
        wait_for_running_call(cluster, "payments.dock")
        cluster.wait_for_progress(cluster.submit_booking(f"b{index}", detail="charge"), "submitted")
        for method in ("payments.charge", "*") if IS_CONTROL else ("*",):
            cluster.run_command("cancel", "--method", method, "--yes", is_quiet=index > 0)
        wait_until("no open call", lambda: not list_open_calls(cluster))
    return {"charge_count": 0}, {"charge_count": sum(map(len, cluster.read_rows("payments").values()))}


run_case(execute_case)
