from harness import IS_CONTROL
from harness.services.workflow import run_case, set_up_case

set_up_case()


def execute_case(cluster):
    """With CONTROL=1, the first run also takes the partner's branch, so no run has tried the step "charge-truck"."""
    cluster.set_flag("charge-refusal")
    cluster.set_flag("dock-refusal")
    if IS_CONTROL:
        cluster.set_flag("truck-is-full")
    cluster.require_state(call_id := cluster.submit_booking("b1"), "failed")
    cluster.set_flag("charge-refusal", False)
    cluster.set_flag("truck-is-full")
    cluster.require_state(call_id := cluster.redrive_call(call_id), "failed")
    cluster.set_flag("dock-refusal", False)
    cluster.set_flag("truck-is-full", False)
    print("second re-drive:", cluster.wait_for_result(cluster.redrive_call(call_id), 10))
    return ["charge:partner"], cluster.list_effects("payments", "b1")


run_case(execute_case)
