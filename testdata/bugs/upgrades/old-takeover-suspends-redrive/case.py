from harness import IS_CONTROL
from harness.services.workflow import run_case, set_up_case

set_up_case(revisions=["0579392", None, None])


def execute_case(cluster):
    """A re-drive starts under 0579392, and repeats its hold after the upgrade. With CONTROL=1, it ends before the upgrade."""
    cluster.set_flag("dock-closed")
    cluster.require_state(failed_id := cluster.submit_booking("b1"), "failed")
    cluster.set_flag("dock-closed", False)
    cluster.set_flag("before-hold")
    cluster.wait_for_progress(redrive_id := cluster.redrive_call(failed_id), "before-hold")
    if not IS_CONTROL:
        cluster.deploy_release(2)
    cluster.set_flag("before-hold", False)
    print(status := cluster.wait_for_result(redrive_id, 15))
    return ("done", ["hold", "charge", "release", "hold"]), (status["state"], cluster.list_effects("payments", "b1"))


run_case(execute_case)
