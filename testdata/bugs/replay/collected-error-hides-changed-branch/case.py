from harness import IS_CONTROL
from harness.services.workflow import run_case, set_up_case

set_up_case()


def execute_case(cluster):
    """With CONTROL=1, the error follows the charge."""
    cluster.set_flag(flag := "dock-refusal" if IS_CONTROL else "early-refusal")
    cluster.require_state(call_id := cluster.submit_booking("b1"), "failed")
    cluster.set_flag(flag, False)
    cluster.set_flag("truck-is-full")
    print("re-drive:", cluster.wait_for_result(cluster.redrive_call(call_id), 10))
    return ["charge:truck"], cluster.list_effects("payments", "b1")


run_case(execute_case)
