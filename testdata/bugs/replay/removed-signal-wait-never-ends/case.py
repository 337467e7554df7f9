import time

from harness import IS_CONTROL, wait_or_raise
from harness.services.workflow import run_case, set_up_case

set_up_case(revisions=[None, None])


def execute_case(cluster):
    call_id = cluster.submit_booking("b1")
    wait_or_raise(lambda: cluster.get_status(call_id)["state"] == "running", 30, "the state running")
    cluster.submit_booking("b2")  # Its frame carries the delayed acknowledgement of the first run's status.
    if not IS_CONTROL:  # After 5 s the run leaves memory.
        time.sleep(8)
    nodes = cluster.list_nodes("booking")
    for node in nodes:
        cluster.kill_node(node)
    for node in nodes:
        cluster.start_node(node, release=2)
    cluster.wait_until_ready()
    status = cluster.wait_for_result(call_id, timeout=20)
    print("status:", status)
    return "done", status["state"]


run_case(execute_case)
