from harness import IS_CONTROL
from harness.services.workflow import run_case, set_up_case

set_up_case()


def execute_case(cluster):
    cluster.set_flag("dock-refusal")
    if IS_CONTROL:
        cluster.set_flag("control")
    call_id = cluster.submit_booking("b1", ordering_key="b1")
    cluster.require_state(call_id, "failed")
    cluster.set_flag("dock-refusal", False)
    redrive_id = cluster.redrive_call(call_id)
    cluster.set_flag("carrier-notified")
    print("re-drive:", cluster.wait_for_result(redrive_id, 25))
    return ["released", "booked"], cluster.list_effects("booking", "b1")


run_case(execute_case)
