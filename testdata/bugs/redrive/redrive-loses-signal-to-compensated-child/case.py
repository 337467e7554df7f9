"""A saved step has sent a signal to a child, which is done and then compensated. The re-drive calls that child again.
The control sends the signal outside a step, so the re-drive sends it again."""
from harness import IS_CONTROL, wait_or_raise
from harness.services.workflow import FINAL_STATES, run_case, set_up_case

set_up_case()


def execute_case(cluster):
    if IS_CONTROL:
        cluster.set_flag("send-outside-step")
    cluster.set_flag("outage")
    call_id = cluster.submit_booking("b1")
    cluster.require_state(call_id, "failed")
    wait_or_raise(lambda: cluster.list_effects("payments", "b1") == ["charge", "refund"], 30, "the refund")
    cluster.set_flag("outage", False)
    print("re-drive:", status := cluster.wait_for_result(cluster.redrive_call(call_id), 15), cluster.list_effects("payments", "b1"))
    return True, status["state"] in FINAL_STATES or bool(status["error"])  # A suspension with a reason is a valid refusal.


run_case(execute_case)
