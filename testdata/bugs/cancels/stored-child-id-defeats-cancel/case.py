from harness import IS_CONTROL, wait_or_raise
from harness.services.workflow import run_case, set_up_case

set_up_case()


def execute_case(cluster):
    """With CONTROL=1, the first run does not fail, so there is no re-drive."""
    if not IS_CONTROL:
        cluster.set_flag("outage")
    call_id = cluster.submit_booking("b1")
    if not IS_CONTROL:
        cluster.require_state(call_id, "failed")
        cluster.set_flag("outage", False)
        call_id = cluster.redrive_call(call_id)
    wait_or_raise(lambda: cluster.list_effects("payments", "b1"), 30, "the account is charged")
    cluster.set_flag("card-network-responds")
    print(cluster.require_state(call_id, "done"))
    return ["charge:account"], cluster.list_effects("payments", "b1")


run_case(execute_case)
