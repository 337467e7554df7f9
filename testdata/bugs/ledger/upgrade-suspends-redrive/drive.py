import signal, time

from cluster import IS_CONTROL, run_case, wait_until


def execute_case(cluster):
    """Upgrades the leader of a failed run from 0579392, and re-drives that run twice. With CONTROL=1, the second re-drive follows the whole upgrade."""
    cluster.set_flag("dock-closed")
    failed_id = cluster.submit_booking("b1")
    cluster.require_state(failed_id, "failed")
    leader = cluster.get_leader("booking")
    cluster.stop_node(leader, signal.SIGTERM)
    cluster.start_node(leader, 2)
    cluster.wait_until_ready()
    wait_until("the upgraded node runs the instance", lambda: cluster.get_leader("booking") == leader)
    failed_id = cluster.redrive_call(failed_id)
    cluster.require_state(failed_id, "failed")
    cluster.set_flag("dock-closed", False)
    if not IS_CONTROL:
        redrive_id = cluster.redrive_call(failed_id)
        wait_until("the first attempt", lambda: (status := cluster.get_status(redrive_id))["state"] in ("done", "failed") or "suspended" in status["error"])
    cluster.deploy_release(2)
    time.sleep(5)  # The database format rises.
    if IS_CONTROL:
        redrive_id = cluster.redrive_call(failed_id)
    status = cluster.wait_for_result(redrive_id, 10)
    if "redrive_refused" in status["error"]:
        status = cluster.wait_for_result(cluster.redrive_call(redrive_id), 10)
    print(status)
    return ("done", ["hold", "charge", "release", "hold", "release", "hold"]), (status["state"], cluster.list_effects("payments", "b1"))


run_case(execute_case)
