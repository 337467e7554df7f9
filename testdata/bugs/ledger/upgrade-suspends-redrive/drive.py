from cluster import run_case


def execute_case(cluster):
    """A run fails under 0579392, and is re-driven twice after the upgrade. With CONTROL=1, the current release runs it from the start."""
    cluster.set_flag("dock-closed")
    failed_id = cluster.submit_booking("b1")
    cluster.require_state(failed_id, "failed")
    cluster.deploy_release(2)
    failed_id = cluster.redrive_call(failed_id)
    cluster.require_state(failed_id, "failed")
    cluster.set_flag("dock-closed", False)
    status = cluster.wait_for_result(redrive_id := cluster.redrive_call(failed_id), 10)
    if "redrive_refused" in status["error"]:
        status = cluster.wait_for_result(cluster.redrive_call(redrive_id), 10)
    print(status)
    return ("done", ["hold", "charge", "release", "hold", "release", "hold"]), (status["state"], cluster.list_effects("payments", "b1"))


run_case(execute_case)
