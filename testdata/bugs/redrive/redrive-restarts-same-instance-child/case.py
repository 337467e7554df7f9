from harness import IS_CONTROL
from harness.services.workflow import run_case, set_up_case

set_up_case()


def execute_case(cluster):
    cluster.set_flag("outage")
    if IS_CONTROL:
        cluster.set_flag("control")
    call_id = cluster.submit_booking("b1")
    print("first call:", cluster.require_state(call_id, "failed"), cluster.list_effects("payments", "b1"))
    cluster.set_flag("outage", False)
    status = cluster.wait_for_result(cluster.redrive_call(call_id), 20)
    effects = cluster.list_effects("payments", "b1")
    print("re-drive:", status, effects)
    return "charges: 1", f"charges: {effects.count('charge')}"


run_case(execute_case)
