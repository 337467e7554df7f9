from harness import IS_CONTROL
from harness.services.workflow import run_case, set_up_case

set_up_case()


def execute_case(cluster):
    """With CONTROL=1, an empty Do step follows the signal."""
    if IS_CONTROL:
        cluster.set_flag("extra-step")
    cluster.set_flag("outage")
    call_id = cluster.submit_booking("b1", detail="old-card")
    cluster.send_signal(call_id, "new-card", "new-card")
    cluster.require_state(call_id, "failed")
    cluster.set_flag("outage", False)
    print("re-drive:", cluster.wait_for_result(cluster.redrive_call(call_id), 15))
    return ["charge:new-card"], cluster.list_effects("payments", "b1")


run_case(execute_case)
