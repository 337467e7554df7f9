import os, signal

from cluster import IS_CONTROL, run_case, wait_until


def restart_node(cluster, node, release):
    cluster.stop_node(node, signal.SIGTERM)
    cluster.start_node(node, release)
    cluster.wait_until_ready()


def execute_case(cluster):
    """Upgrades two of three nodes from 0579392, rolls them back, and upgrades all. With CONTROL=1, the run starts after the rollback."""
    cluster.set_flag("outage")
    old_node, *upgraded_nodes = cluster.list_nodes("booking")
    for node in upgraded_nodes:
        restart_node(cluster, node, 2)
    cluster.stop_node(old_node, signal.SIGTERM)
    if not IS_CONTROL:
        call_id = cluster.submit_booking("b1")
        wait_until("the error of release 2", lambda: "503" in cluster.get_status(call_id)["error"])
    cluster.start_node(old_node, 1)
    cluster.wait_until_ready()
    for node in upgraded_nodes:
        restart_node(cluster, node, 1)
    if IS_CONTROL:
        call_id = cluster.submit_booking("b1")
    cluster.wait_for_progress(call_id, "charged")
    cluster.set_flag("outage", False)
    cluster.deploy_release(2)
    cluster.send_signal(call_id, "approval", "yes")
    print(cluster.wait_for_result(call_id, 8))
    return ["charge"], sorted(os.listdir("flags"))


run_case(execute_case)
