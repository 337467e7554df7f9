"""A booking holds a truck, and routes its charge by that truck's carrier. The charge times out, its OnAbort commits, and the hold is
compensated. In the re-drive, the hold returns a carrier of another instance. No effect stands, so the booking must finish.
In the control, the hold returns the same carrier."""
from harness import IS_CONTROL, wait_or_raise
from harness.services.workflow import run_case, set_up_case

set_up_case()


def execute_case(cluster):
    cluster.set_flag("outage")
    call_id = cluster.submit_booking("b1")
    cluster.require_state(call_id, "failed")
    wait_or_raise(lambda: cluster.list_effects("payments", "b1"), 30, "OnAbort has committed")
    cluster.set_flag("outage", False)
    if not IS_CONTROL:
        cluster.set_flag("other-carrier")
    for _ in range(2):
        call_id = cluster.redrive_call(call_id)
        print(status := cluster.wait_for_result(call_id))
        if status["state"] != "failed":
            break
    return ("done", ["charged", "voided"]), (status["state"], sorted(cluster.list_effects("payments", "b1")))


run_case(execute_case, instance_count=2)
