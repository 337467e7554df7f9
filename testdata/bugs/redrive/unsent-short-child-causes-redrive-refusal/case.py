"""A booking holds space, and its charge, a short handler, fails. The first re-drive runs while payments is down, so its charge times out
unsent. No charge has committed and both holds are compensated, so the second re-drive must run. In the control, payments stays up."""
import time

from harness import IS_CONTROL
from harness.services.workflow import run_case, set_up_case

set_up_case()


def execute_case(cluster):
    cluster.set_flag("account-locked")
    call_id = cluster.submit_booking("b1")
    cluster.require_state(call_id, "failed")
    stopped_nodes = [] if IS_CONTROL else cluster.list_nodes("payments")
    for node in stopped_nodes:
        cluster.kill_node(node)
    time.sleep(2)  # The caller notices the closed connections.
    call_id = cluster.redrive_call(call_id)
    print(cluster.require_state(call_id, "failed"))
    for node in stopped_nodes:
        cluster.start_node(node)
    cluster.wait_until_ready()
    cluster.set_flag("account-locked", False)
    print(status := cluster.wait_for_result(cluster.redrive_call(call_id)))
    return ("done", ["charge"]), (status["state"], cluster.list_effects("payments", "b1"))


run_case(execute_case)
