"""A re-drive accepts a signal while it waits for a compensation. It is then refused and re-driven, as the refusal advises.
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
    cluster.set_flag("retry-release", False)
    if "redrive_refused" in cluster.wait_for_result(call_id, 10)["error"]:
        call_id = cluster.redrive_call(call_id)
    if IS_CONTROL:
        cluster.send_signal(call_id, "approval", "approved")
    print(status := cluster.wait_for_result(call_id, 10))
    return "done", status["state"]


run_case(execute_case)
