from harness import IS_CONTROL, wait_or_raise
from harness.services.workflow import run_case, set_up_case

set_up_case(revisions=["0579392", None, None])


def execute_case(cluster):
    """Two processes of 0579392 save the hold and the charge. The re-drive starts under 0579392, and repeats its hold after the upgrade.
    With CONTROL=1, it ends before the upgrade."""
    cluster.set_flag("dock-closed")
    cluster.set_flag("before-charge")
    cluster.wait_for_progress(failed_id := cluster.submit_booking("b1"), "before-charge")
    cluster.deploy_release(1)
    cluster.set_flag("before-charge", False)
    cluster.require_state(failed_id, "failed")
    cluster.set_flag("dock-closed", False)
    cluster.set_flag("before-hold")
    cluster.wait_for_progress(redrive_id := cluster.redrive_call(failed_id), "before-hold")
    if not IS_CONTROL:
        cluster.deploy_release(2)
    cluster.set_flag("before-hold", False)
    if not IS_CONTROL:  # The default is a suspension, whose reason names the declaration.
        wait_or_raise(lambda: 'DeclareAddedStep("hold")' in cluster.get_status(redrive_id)["error"], 30, "the suspension")
        assert cluster.list_effects("payments", "b1") == ["hold", "charge", "release"], "the suspended re-drive has had an effect"
        cluster.set_flag("declared")
        cluster.deploy_release(2)
    print(status := cluster.wait_for_result(redrive_id, 15))
    return ("done", ["hold", "charge", "release", "hold"]), (status["state"], cluster.list_effects("payments", "b1"))


run_case(execute_case)
