from harness import IS_CONTROL
from harness.services.workflow import run_case, set_up_case

set_up_case()


def execute_case(cluster):
    """With CONTROL=1, the first child is no case of the Select."""
    if IS_CONTROL:
        cluster.set_flag("select-omits-child")
    cluster.set_flag("outage")
    call_id = cluster.submit_booking("b1")
    cluster.require_state(call_id, "failed")
    cluster.set_flag("outage", False)
    cluster.require_state(cluster.redrive_call(call_id), "done")
    return ["deposit", "withdraw"], cluster.list_effects("payments", "b1")


run_case(execute_case)
