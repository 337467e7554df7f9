"""A re-drive calls a compensated child again, and reads the old call by a saved id. It may be suspended, but must not book with the released hold.
The control takes the id from Child.ID."""
from harness import wait_until
from harness.services.workflow.connectors import run_case, set_up_case

set_up_case()


def execute_case(cluster):
    cluster.set_flag("docks-down")
    call_id = cluster.submit_booking("b1")
    cluster.require_state(call_id, "failed")
    cluster.set_flag("docks-down", False)
    redrive_id = cluster.redrive_call(call_id)
    wait_until(lambda: (status := cluster.get_status(redrive_id))["state"] == "done" or "Child.ID" in status["error"], 15)
    print(cluster.get_status(redrive_id), cluster.list_effects("payments", "b1"))
    return [], [effect for effect in cluster.list_effects("booking", "b1") if effect == "booked with hold-0"]


run_case(execute_case)
