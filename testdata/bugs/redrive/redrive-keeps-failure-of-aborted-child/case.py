"""A booking pays two carriers in sequence and collects the errors. Both children time out during an outage, and their OnAbort hooks commit.
No effect stands, so the re-drive must pay both. In the control, a compensated hold precedes them, so the re-drive queries their callee."""
from harness import IS_CONTROL, wait_or_raise
from harness.services.workflow import run_case, set_up_case

set_up_case()


def execute_case(cluster):
    cluster.set_flag("outage")
    call_id = cluster.submit_booking("b1", detail="with-hold" if IS_CONTROL else "")
    cluster.require_state(call_id, "failed")
    wait_or_raise(lambda: len(cluster.list_effects("payments", "voided")) == 2, 30, "both OnAbort hooks have committed")
    cluster.set_flag("outage", False)
    for _ in range(2):
        call_id = cluster.redrive_call(call_id)
        print(status := cluster.wait_for_result(call_id))
        if status["state"] != "failed":
            break
    return ("done", ["first", "second"]), (status["state"], cluster.list_effects("payments", "b1"))


run_case(execute_case)
