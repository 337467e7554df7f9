from harness import IS_CONTROL
from harness.services.workflow import run_case, set_up_case

set_up_case()


def execute_case(cluster):
    cluster.set_flag("dock-refusal")
    call_id = cluster.submit_booking("b1")
    if not IS_CONTROL:  # The first Select times out before the signals are sent.
        cluster.wait_for_progress(call_id, "wait-1")
    cluster.send_signal(call_id, "address", "Oslo")
    cluster.send_signal(call_id, "address", "Bergen")
    print("first call:", cluster.require_state(call_id, "failed"))
    cluster.set_flag("dock-refusal", False)
    status = cluster.wait_for_result(cluster.redrive_call(call_id))
    print("re-drive:", status, cluster.list_effects("payments", "b1"))
    return "Oslo -> Bergen", status.get("response", status["state"])


run_case(execute_case)
