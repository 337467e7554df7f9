import os

from harness import IS_CONTROL
from harness.services.workflow import run_case, set_up_case

set_up_case()


def execute_case(cluster):
    """With CONTROL=1, the child is no case of the Select. With IGNORE_FINISHED=1, the handler ignores ErrCallFinished."""
    if IS_CONTROL:
        cluster.set_flag("select-omits-child")
    if os.environ.get("IGNORE_FINISHED") == "1":
        cluster.set_flag("ignore-finished")
    cluster.set_flag("outage")
    call_id = cluster.submit_booking("b1")
    cluster.send_signal(call_id, "approval", "kim")
    cluster.require_state(call_id, "failed")
    cluster.set_flag("outage", False)
    print("re-drive:", status := cluster.wait_for_result(cluster.redrive_call(call_id), 15))
    return ("done", ["charge:card"]), (status["state"], cluster.list_effects("payments", "b1"))


run_case(execute_case)
