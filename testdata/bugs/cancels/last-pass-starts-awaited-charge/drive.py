"""A booking has called DisableCancel, and waits for a charge that follows a running hold with its ordering key.
The operator cancels all three with one filter, and repeats that with --force after a refusal that has changed nothing.
The control cancels the charge in an earlier command."""
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "..", "harness", "undoing"))
from cluster import IS_CONTROL, wait_until
from connector_cluster import run_case
from listings import cancel_unless_protected, list_open_calls, wait_for_running_call, wait_for_waiting_handler


def execute_case(cluster):
    cluster.require_state(cluster.submit_booking("a1", detail="hold-and-finish"), "done")
    wait_for_running_call(cluster, "payments.hold")
    wait_for_waiting_handler(cluster, cluster.submit_booking("b1", detail="disable-cancel-then-await-charge"))
    for method in ("payments.charge", "*") if IS_CONTROL else ("*",):
        if not cancel_unless_protected(cluster, "--method", method):
            cluster.run_command("cancel", "--method", method, "--yes", "--force").check_returncode()
    wait_until("no open charge", lambda: not list_open_calls(cluster, "payments.charge"))
    return [], cluster.list_effects("payments", "b1")


run_case(execute_case)
