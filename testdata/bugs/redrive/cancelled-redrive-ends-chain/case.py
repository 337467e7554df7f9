from harness import IS_CONTROL
from harness.http_client import ReplyError
from harness.services.workflow import run_case, set_up_case

set_up_case()


def execute_case(cluster):
    """With CONTROL=1, the compensation is not delayed."""
    cluster.set_flag("outage")
    cluster.set_flag("slow-release")
    cluster.require_state(call_id := cluster.submit_booking("b1", timeout="8s"), "failed")
    cluster.set_flag("outage", False)
    if not IS_CONTROL:
        print("first re-drive:", cluster.wait_for_result(call_id := cluster.redrive_call(call_id)))
    cluster.set_flag("slow-release", False)
    try:
        return "done", cluster.wait_for_result(cluster.send_request(cluster.get_leader("booking"), "redrive", id=call_id))["state"]
    except ReplyError as error:
        return "done", str(error)


run_case(execute_case)
