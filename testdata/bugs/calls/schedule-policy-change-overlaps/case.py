"""Changes a schedule from SkipOverlap to QueueOverlap while the call of a tick runs."""
import time

from harness import report_result, wait_or_raise
from harness.services.gateway import Cluster, set_up_case

set_up_case()


def count_running_ticks(cluster):
    return max(cluster.run_operation(node, "count_running_ticks").get("value", 0) for node in cluster.nodes)


with Cluster() as cluster:
    cluster.start_nodes()
    wait_or_raise(lambda: count_running_ticks(cluster), 30)
    cluster.deploy_release(2)
    time.sleep(4)
    running_count = wait_or_raise(lambda: count_running_ticks(cluster), 30)
report_result("running ticks: 1", f"running ticks: {running_count}")
