from harness import IS_CONTROL
from harness.services.workflow import run_case, set_up_case

set_up_case()


def execute_case(cluster):
    status = cluster.wait_for_result(cluster.submit_booking("b1", detail="4s" if IS_CONTROL else "6s"), timeout=25)
    print("status:", status)
    return "not approved in time", status.get("response", status["state"])


run_case(execute_case)
