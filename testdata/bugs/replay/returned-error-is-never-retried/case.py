from harness import IS_CONTROL, wait_until
from harness.services.workflow import run_case, set_up_case

set_up_case()


def execute_case(cluster):
    """With CONTROL=1, the alert succeeds."""
    if not IS_CONTROL:
        cluster.set_flag("alert-refusal")
    cluster.require_state(cluster.submit_booking("b1"), "failed")
    wait_until(lambda: "refund" in cluster.list_effects("payments", "b1"), 20)
    return ["charge", "refund"], cluster.list_effects("payments", "b1")


run_case(execute_case)
