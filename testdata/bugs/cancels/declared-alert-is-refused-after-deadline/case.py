"""A child with a declared alert retries an error until its deadline, and its parent fails. Its OnAbort hook undoes the retried step.
In the control, the error is permanent, so the alert is sent. That effect follows the released hold, and the re-drive is refused."""
from harness import IS_CONTROL
from harness.services.workflow.connectors import run_case, set_up_case

set_up_case("sagas")


def execute_case(cluster):
    cluster.set_flag(flag := "permanent-outage-card" if IS_CONTROL else "outage-card")
    cluster.require_state(failed_id := cluster.submit_booking("b1", detail="timed-child"), "failed")
    cluster.set_flag(flag, False)
    print(status := cluster.wait_for_result(cluster.redrive_call(failed_id), 15), cluster.list_effects("payments", "b1"))
    return "redrive_refused" if IS_CONTROL else "done", status["error"].split(":")[0] or status["state"]


run_case(execute_case)
