"""Re-drives a failed call, and asks Node.GetStatus for both calls at each node. The control asks only the node that runs the instance."""
import time

from harness import IS_CONTROL, report_result, wait_or_raise
from harness.services.gateway import Cluster, set_up_case

set_up_case()

with Cluster() as cluster:
    def get_status(node, call_id):
        return cluster.run_operation(node, "status", id=call_id)["value"]

    cluster.start_nodes()
    time.sleep(3)  # The instance may move once after the start.
    leader = next(node for node in cluster.nodes if cluster.count_kernels(node))
    failed_id = cluster.run_operation(leader, "submit")["value"]
    wait_or_raise(lambda: get_status(leader, failed_id)["state"] == "failed", 10)
    new_id = cluster.run_operation(leader, "redrive", id=failed_id)["value"]
    wait_or_raise(lambda: get_status(leader, new_id)["state"] == "done", 10)
    nodes = [leader] if IS_CONTROL else cluster.nodes
    links = {node: (get_status(node, failed_id)["redriven_as"], get_status(node, new_id)["redrives"]) for node in nodes}
    print(f"{leader} runs the instance; effects: {cluster.count_effects('order-17')}; (RedrivenAs, Redrives) by node:")
report_result({node: (new_id, failed_id) for node in nodes}, links)
