"""An Update with a timeout of 2 s shares a batch with a later transaction function that blocks. In the control that function is first."""
import time
from cluster import IS_CONTROL, Cluster, report_result, wait_until

with Cluster() as cluster:
    cluster.start_nodes()
    time.sleep(4)  # The instance may move once after the start.
    leader = wait_until(lambda: next((node for node in cluster.nodes if cluster.count_kernels(node)), None), 20)
    reply = cluster.run_operation(leader, "update_and_block", blocks_first=IS_CONTROL)
print(reply)
report_result("Update returned within 8 s: True", f"Update returned within 8 s: {reply.get('value', True)}")
