"""Changes a schedule from SkipOverlap to QueueOverlap while the call of a tick runs."""
import time
from cluster import Cluster, report_result, wait_until


def count_running_ticks(cluster):
    return max(cluster.run_operation(node, "count_running_ticks").get("value", 0) for node in cluster.nodes)


with Cluster() as cluster:
    cluster.start_nodes()
    wait_until(lambda: count_running_ticks(cluster), 30)
    cluster.deploy_release(2)
    time.sleep(4)
    running_count = wait_until(lambda: count_running_ticks(cluster), 30)
report_result("running ticks: 1", f"running ticks: {running_count}")
