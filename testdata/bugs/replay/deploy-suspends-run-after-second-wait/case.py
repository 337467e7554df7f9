import time

from harness import IS_CONTROL
from harness.services.workflow import run_case, set_up_case

set_up_case(revisions=[None, None])


def execute_case(cluster):
    """With CONTROL=1, the first signal arrives before the deploy instead of after it."""
    call_id = cluster.submit_booking("b1")
    cluster.wait_for_progress(call_id, "carrier")
    time.sleep(2)  # The step "carrier" commits.
    if not IS_CONTROL:
        cluster.deploy_release(2)
    cluster.send_signal(call_id, "approval", "carrier")
    cluster.wait_for_progress(call_id, "customs")
    if IS_CONTROL:
        cluster.deploy_release(2)
    time.sleep(8)  # A wait for a signal ends its attempt after 5 s.
    cluster.send_signal(call_id, "approval", "customs")
    print(status := cluster.wait_for_result(call_id, 15))
    return "done", status["state"]


run_case(execute_case)
