from harness import IS_CONTROL
from harness.services.workflow import run_case, set_up_case

set_up_case()


def execute_case(cluster):
    # In the control, the dock's call fails with its own message instead of reaching its deadline.
    flags = ["card-outage", "dock-refusal" if IS_CONTROL else "dock-outage"]
    for flag in flags:
        cluster.set_flag(flag)
    call_id = cluster.submit_booking("b1")
    print("first call:", cluster.require_state(call_id, "failed"), cluster.list_effects("payments", "b1"))
    for flag in flags:
        cluster.set_flag(flag, False)
    print("re-drive:", cluster.wait_for_result(cluster.redrive_call(call_id)))
    return ["charge:account"], [effect for effect in cluster.list_effects("payments", "b1") if effect.startswith("charge:")]


run_case(execute_case)
