"""A handler with MaxAttempts repeats its only Do under the same name after a final error. An outage fails both iterations and the call.
After the outage, the re-drive must run the step again. In the control, the handler returns the first final error."""
from harness import IS_CONTROL
from harness.services.workflow import run_case, set_up_case

set_up_case()


def execute_case(cluster):
    cluster.set_flag("outage")
    call_id = cluster.submit_booking("b1", detail="no-loop" if IS_CONTROL else "")
    cluster.require_state(call_id, "failed")
    cluster.set_flag("outage", False)
    for _ in range(2):
        call_id = cluster.redrive_call(call_id)
        print(status := cluster.wait_for_result(call_id))
        if status["state"] != "failed":
            break
    return ("done", ["booked"]), (status["state"], cluster.list_effects("booking", "b1"))


run_case(execute_case)
