"""Deploys a canary whose only new migration fails, rolls it back, and counts the instances that still run."""
import time

from harness import report_result, wait_or_raise
from harness.processes import read_log
from harness.services.gateway import Cluster, set_up_case

set_up_case()
INSTANCE_COUNT = 6


def count_running_instances(cluster):
    def count_at_node(node):
        try:
            return cluster.run_operation(node, "count_kernels")["value"]
        except OSError:
            return 0

    return sum(count_at_node(node) for node in cluster.nodes)


with Cluster(INSTANCE_COUNT) as cluster:
    cluster.start_nodes()
    for index in range(120):
        status_code, body = cluster.send_request("node-1", "POST", "/calls/booking.charge?wait=10s", f"customer-{index // 2}", key=f"charge-{index}")
        assert status_code == 200 and body["state"] == "done", body
    cluster.kill_node("node-3")
    cluster.start_node("node-3", release=2)
    wait_or_raise(lambda: "UNIQUE constraint failed" in read_log("node-3"), 40)
    time.sleep(12)
    print(f"with the canary, {count_running_instances(cluster)} of {INSTANCE_COUNT} instances run")
    cluster.kill_node("node-3")
    cluster.start_node("node-3", release=1)
    running_count, deadline = 0, time.monotonic() + 15
    while running_count != INSTANCE_COUNT and time.monotonic() < deadline:
        time.sleep(0.5)
        running_count = count_running_instances(cluster)
    print("readiness of node-1:", cluster.run_operation("node-1", "ready"))
template = f"after the rollback, {{}} of {INSTANCE_COUNT} instances run"
report_result(template.format(INSTANCE_COUNT), template.format(running_count))
