from harness import IS_CONTROL
from harness.services.workflow import run_case, set_up_case

set_up_case()


def execute_case(cluster):
    """With CONTROL=1, the fallback fails before the timeout."""
    if IS_CONTROL:
        cluster.set_flag("permanent-error")
    cluster.set_flag("outage")
    call_id = cluster.submit_booking("b1")
    print("first call:", cluster.require_state(call_id, "failed"), effects := cluster.list_effects("payments", "b1"))
    assert effects == ["charge:account"], f"expected the account charge before the timeout, got {effects}"
    cluster.set_flag("outage", False)
    print("re-drive:", cluster.wait_for_result(cluster.redrive_call(call_id), 15))
    return ["charge:account"], cluster.list_effects("payments", "b1")


run_case(execute_case)
