from harness import IS_CONTROL
from harness.services.workflow import run_case, set_up_case

set_up_case()


def execute_case(cluster):
    """With CONTROL=1, the handler does not wrap the error of the card."""
    if not IS_CONTROL:
        cluster.set_flag("wrap")
    print(cluster.wait_for_result(cluster.submit_booking("b1"), 15))
    return ["account"], cluster.list_effects("payments", "b1")


run_case(execute_case)
