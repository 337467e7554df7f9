from harness import IS_CONTROL
from harness.services.workflow import run_case, set_up_case

set_up_case()


def execute_case(cluster):
    """With CONTROL=1, ProviderError.Err is nil."""
    if not IS_CONTROL:
        cluster.set_flag("wrap")
    print(status := cluster.wait_for_result(cluster.submit_booking("b1"), 15))
    return "done", status["state"]


run_case(execute_case)
