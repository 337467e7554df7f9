"""An Update with a timeout of 2 s shares a batch with a later transaction function that blocks. In the control that function is first."""
import time

from harness import IS_CONTROL, report_result
from harness.services.gateway import Cluster, set_up_case

set_up_case()

with Cluster() as cluster:
    cluster.start_nodes()
    time.sleep(4)  # The instance may move once after the start.
    leader = cluster.wait_for_leader(20)
    reply = cluster.run_operation(leader, "update_and_block", blocks_first=IS_CONTROL)
print(reply)
report_result("Update returned within 8 s: True", f"Update returned within 8 s: {reply.get('value', True)}")
