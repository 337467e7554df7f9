"""A re-drive accepts a signal while it waits for a compensation, and is refused because that fails. Both are re-driven.
The control sends the signal to the last re-drive."""
from harness import IS_CONTROL, wait_or_raise
from harness.services.workflow.connectors import run_case, set_up_case

set_up_case("sagas")


def execute_case(cluster):
    cluster.set_flag("outage-insure"), cluster.set_flag("retry-release")
    cluster.require_state(failed_id := cluster.submit_booking("b1", detail="wait-for-approval"), "failed")
    cluster.set_flag("outage-insure", False)
    call_id = cluster.redrive_call(failed_id)
    wait_or_raise(lambda: "waits for" in cluster.get_status(call_id)["error"], 30, "the re-drive waits")
    if not IS_CONTROL:
        cluster.send_signal(call_id, "approval", "approved")
    cluster.set_flag("outage-release")
    cluster.require_state(call_id, "failed")
    cluster.set_flag("outage-release", False), cluster.set_flag("retry-release", False)
    cluster.run_cli("redrive", "--method", "payments.release", "--yes").check_returncode()
    call_id = cluster.redrive_call(call_id)
    if IS_CONTROL:
        cluster.send_signal(call_id, "approval", "approved")
    wait_or_raise(lambda: cluster.list_effects("payments", "b1").count("hold") == 2, 30, "the second hold")
    return "done", cluster.wait_for_result(call_id, 10)["state"]


run_case(execute_case)
