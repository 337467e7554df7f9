from harness import IS_CONTROL
from harness.services.workflow import run_case, set_up_case

set_up_case("fallbacks")


def execute_case(cluster):
    """With CONTROL=1, the error follows the charge."""
    if not IS_CONTROL:
        cluster.set_flag("trigger")
    cluster.set_flag("outage")
    cluster.require_state(call_id := cluster.submit_booking("b1", detail="carrier"), "failed")
    cluster.set_flag("outage", False)
    print("re-drive:", cluster.wait_for_result(cluster.redrive_call(call_id), 15))
    return ["truck"], cluster.list_effects("payments", "b1")


run_case(execute_case)
