from harness.services.workflow import run_case, set_up_case

set_up_case()


def execute_case(cluster):
    """With CONTROL=1, case.go registers no OnCompensate hook for the winning child."""
    cluster.set_flag("dock-refusal")
    call_id = cluster.submit_booking("b1")
    print("first call:", cluster.require_state(call_id, "failed"), cluster.list_effects("payments", "b1"))
    cluster.set_flag("dock-refusal", False)
    print("re-drive:", cluster.wait_for_result(cluster.redrive_call(call_id)), effects := cluster.list_effects("payments", "b1"))
    return ["charge:truck"], [effect for effect in effects if effect.startswith("charge:")]


run_case(execute_case)
