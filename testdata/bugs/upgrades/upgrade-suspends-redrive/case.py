from harness.services.workflow import run_case, set_up_case

set_up_case(revisions=["0579392", None, None])


def execute_case(cluster):
    """A run fails under 0579392, and is re-driven twice after the upgrade. Its charge stands and follows a compensated hold, so both are refused.
    With CONTROL=1, the current release runs it from the start."""
    cluster.set_flag("dock-closed")
    failed_id = cluster.submit_booking("b1")
    cluster.require_state(failed_id, "failed")
    cluster.deploy_release(2)
    failed_id = cluster.redrive_call(failed_id)
    cluster.require_state(failed_id, "failed")
    cluster.set_flag("dock-closed", False)
    print(status := cluster.wait_for_result(cluster.redrive_call(failed_id), 10))
    return ("redrive_refused", ["hold", "charge", "release"]), (status["error"].split(":")[0], cluster.list_effects("payments", "b1"))


run_case(execute_case)
