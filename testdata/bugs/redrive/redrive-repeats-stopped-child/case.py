from harness import IS_CONTROL
from harness.services.workflow import run_case, set_up_case

set_up_case()


def execute_case(cluster):
    """With CONTROL=1, the handler also calls Child.Wait for the cancelled child."""
    if IS_CONTROL:
        cluster.set_flag("always-wait")
    cluster.set_flag("outage")
    call_id = cluster.submit_booking("b1")
    print("first call:", cluster.require_state(call_id, "failed"), cluster.list_effects("payments", "b1"))
    cluster.set_flag("outage", False)
    print("re-drive:", cluster.wait_for_result(cluster.redrive_call(call_id), 15))
    return ["charge:account"], cluster.list_effects("payments", "b1")


run_case(execute_case)
