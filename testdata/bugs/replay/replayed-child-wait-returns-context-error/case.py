import time

from harness import IS_CONTROL
from harness.services.workflow import run_case, set_up_case

set_up_case()


def execute_case(cluster):
    call_id = cluster.submit_booking("b1", detail=int(time.time()) + (600 if IS_CONTROL else 6))
    cluster.wait_for_progress(call_id, "awaiting approval")
    assert cluster.list_effects("payments", "b1") == ["charge:card"], "the card was not charged before the deadline"
    time.sleep(7)  # After 5 s the wait leaves memory, so the signal starts a new attempt.
    cluster.send_signal(call_id, "approval", "yes")
    return ("done", ["charge:card"]), (cluster.wait_for_result(call_id)["state"], cluster.list_effects("payments", "b1"))


run_case(execute_case)
