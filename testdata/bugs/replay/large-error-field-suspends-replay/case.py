from harness import IS_CONTROL
from harness.services.workflow import run_case, set_up_case

set_up_case()


def execute_case(cluster):
    """The error has a body of 3,600 bytes, or of 300 with CONTROL=1."""
    call_id = cluster.submit_booking("b1", detail=10 if IS_CONTROL else 120)
    cluster.wait_for_progress(call_id, "charged")
    cluster.kill_node(cluster.get_leader("booking"))
    cluster.send_signal(call_id, "approval", "yes")
    print(status := cluster.wait_for_result(call_id, 10))
    return "done", status["state"]


run_case(execute_case)
