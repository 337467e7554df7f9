import time

from harness import IS_CONTROL
from harness.services.workflow import run_case, set_up_case

set_up_case()


def execute_case(cluster):
    cluster.set_flag("dock-refusal")
    call_id = cluster.submit_booking("b1", detail=int(time.time()) + 20)
    cluster.require_state(call_id, "failed")
    time.sleep(7)
    if not IS_CONTROL:  # The first re-drive fails too.
        cluster.require_state(call_id := cluster.redrive_call(call_id), "failed")
    cluster.set_flag("dock-refusal", False)
    return "early by 0s", cluster.require_state(cluster.redrive_call(call_id), "done")["response"]


run_case(execute_case)
