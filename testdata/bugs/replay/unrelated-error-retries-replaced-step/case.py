from harness import IS_CONTROL, wait_or_raise
from harness.services.workflow import run_case, set_up_case

set_up_case()


def execute_case(cluster):
    """With CONTROL=1, an empty step precedes the unrelated error."""
    if IS_CONTROL:
        cluster.set_flag("further-step")
    cluster.set_flag("outage")
    call_id = cluster.submit_booking("b1")
    wait_or_raise(lambda: cluster.get_status(call_id)["error"], 30, "an attempt has failed")
    cluster.set_flag("outage", False)
    print(cluster.wait_for_result(call_id, 15))
    return ["charge:account"], cluster.list_effects("payments", "b1")


run_case(execute_case)
