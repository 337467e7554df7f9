import os

from harness import IS_CONTROL, wait_or_raise
from harness.services.workflow import FINAL_STATES, run_case, set_up_case

set_up_case()


def execute_case(cluster):
    """With CONTROL=1, only two attempts are killed."""
    def find_running_node():
        return next((node for node, process in cluster.processes.items() if os.path.exists(f"flags/attempt-{process.pid}")), None)

    cluster.set_flag("slow")
    call_id = cluster.submit_booking("b1")
    for _ in range(2 if IS_CONTROL else 12):
        wait_or_raise(lambda: find_running_node() or cluster.get_status(call_id)["state"] in FINAL_STATES, 300, "an attempt or a result")
        if not (node := find_running_node()):
            break
        cluster.kill_node(node)
        cluster.start_node(node)
    cluster.set_flag("slow", False)
    print(status := cluster.wait_for_result(call_id, 120))
    return "done", status["state"]


run_case(execute_case)
