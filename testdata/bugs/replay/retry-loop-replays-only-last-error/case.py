import time

from harness import IS_CONTROL
from harness.services.workflow import run_case, set_up_case

set_up_case()


def execute_case(cluster):
    call_id = cluster.submit_booking("b1")
    cluster.wait_for_progress(call_id, "awaiting approval")
    print("before the signal:", cluster.list_effects("payments", "b1"))
    if not IS_CONTROL:  # After 5 s the wait leaves memory, so the signal starts a new attempt.
        time.sleep(7)
    cluster.send_signal(call_id, "approval", "yes")
    return ("done", ["charge"]), (cluster.wait_for_result(call_id)["state"], cluster.list_effects("payments", "b1"))


run_case(execute_case)
