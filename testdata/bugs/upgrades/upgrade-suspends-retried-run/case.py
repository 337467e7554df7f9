import time

from harness import IS_CONTROL, wait_or_raise
from harness.services.workflow import run_case, set_up_case

set_up_case(revisions=["0579392", None, None])


def execute_case(cluster):
    """With CONTROL=1, the run starts under the checkout (release 2) instead of 0579392 (release 1)."""
    if IS_CONTROL:
        cluster.deploy_release(2)
        time.sleep(5)  # The database format rises.
    call_id = cluster.submit_booking("b1")
    cluster.wait_for_progress(call_id, "carrier")
    time.sleep(2)  # The step "carrier" commits.
    cluster.deploy_release(3)
    cluster.send_signal(call_id, "approval", "carrier")
    if not IS_CONTROL:  # The default is a suspension, whose reason names the declaration.
        wait_or_raise(lambda: 'DeclareRemovedStep("report-delay")' in cluster.get_status(call_id)["error"], 30, "the suspension")
        cluster.set_flag("declared")
        cluster.deploy_release(3)
    print(status := cluster.wait_for_result(call_id, 15))
    return "done", status["state"]


run_case(execute_case)
