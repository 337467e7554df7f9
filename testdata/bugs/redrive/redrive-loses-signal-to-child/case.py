from harness import IS_CONTROL
from harness.services.workflow import FINAL_STATES, run_case, set_up_case

set_up_case()


def execute_case(cluster):
    """With CONTROL=1, payments stays up, so the signal arrives before the failure of the parent cancels the child."""
    cluster.require_state(cluster.submit_booking("b0"), "done")
    stopped_nodes = [] if IS_CONTROL else cluster.list_nodes("payments")
    for node in stopped_nodes:
        cluster.kill_node(node)
    cluster.set_flag("outage")
    call_id = cluster.submit_booking("b1")
    cluster.require_state(call_id, "failed")
    for node in stopped_nodes:
        cluster.start_node(node)
    cluster.wait_until_ready()
    cluster.set_flag("outage", False)
    print("re-drive:", status := cluster.wait_for_result(cluster.redrive_call(call_id), 15), cluster.list_effects("payments", "b1"))
    return True, status["state"] in FINAL_STATES or bool(status["error"])  # A suspension with a reason is a valid refusal.


run_case(execute_case)
