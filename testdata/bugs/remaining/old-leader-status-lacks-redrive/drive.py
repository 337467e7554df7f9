"""In a rolling upgrade, an upgraded node asks a 0579392 leader for the status of a re-driven call. In the control the leader is upgraded too."""
import os, shutil, time
from cluster import IS_CONTROL, Cluster, report_result, wait_until

with Cluster() as cluster:
    def get_status(node, call_id):
        return cluster.run_operation(node, "status", id=call_id)["value"]

    os.rename("bookingnode", "new-bookingnode")
    shutil.copy("new-bookingnode" if IS_CONTROL else os.environ["OLD_EXECUTABLE"], "bookingnode")
    cluster.start_nodes()
    time.sleep(4)  # The instance may move once after the start.
    leader = next(node for node in cluster.nodes if cluster.count_kernels(node))
    failed_id = cluster.run_operation(leader, "submit")["value"]
    wait_until(lambda: get_status(leader, failed_id)["state"] == "failed", 10)
    new_id = cluster.run_operation(leader, "redrive", id=failed_id)["value"]
    follower = next(node for node in cluster.nodes if node != leader)
    os.rename("new-bookingnode", "bookingnode")
    cluster.deploy_release(1, [follower])
    assert not cluster.count_kernels(follower), f"{follower} runs the instance"
    redriven_as = get_status(follower, failed_id)["redriven_as"]
report_result(f"RedrivenAs={new_id!r}", f"RedrivenAs={redriven_as!r}")
