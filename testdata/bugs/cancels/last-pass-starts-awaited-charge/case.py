"""A booking has called DisableCancel, and waits for a charge that follows a running hold with its ordering key.
The operator cancels all three with one filter, and repeats that with --force after a refusal that has changed nothing.
The control cancels the charge in an earlier command."""
from harness import IS_CONTROL, wait_or_raise
from harness.services.workflow.connectors import run_case, set_up_case
from harness.services.workflow.scenarios.bulk_cancels import cancel_unless_protected, list_open_calls, wait_for_running_call, wait_for_waiting_handler

set_up_case("bulk_cancels")


def execute_case(cluster):
    cluster.require_state(cluster.submit_booking("a1", detail="hold-and-finish"), "done")
    wait_for_running_call(cluster, "payments.hold")
    wait_for_waiting_handler(cluster, cluster.submit_booking("b1", detail="disable-cancel-then-await-charge"))
    for method in ("payments.charge", "*") if IS_CONTROL else ("*",):
        if not cancel_unless_protected(cluster, "--method", method):
            cluster.run_cli("cancel", "--method", method, "--yes", "--force").check_returncode()
    wait_or_raise(lambda: not list_open_calls(cluster, "payments.charge"), 30, "no open charge")
    return [], cluster.list_effects("payments", "b1")


run_case(execute_case)
