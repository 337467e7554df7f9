from harness import IS_CONTROL
from harness.services.workflow import run_case, set_up_case

set_up_case()


def execute_case(cluster):
    """With CONTROL=1, the handler omits the second Child.Wait."""
    if not IS_CONTROL:
        cluster.set_flag("read-receipt")
    call_id = cluster.submit_booking("b1")
    cluster.wait_for_progress(call_id, "charged")
    cluster.kill_node(cluster.get_leader("booking"))
    if cluster.wait_for_result(call_id, 3)["state"] == "running":
        cluster.send_signal(call_id, "approval", "yes")
    print(cluster.wait_for_result(call_id, 10))
    return ["charge:card"], cluster.list_effects("payments", "b1")


run_case(execute_case)
