"""A node shuts down for a restart while a handler waits for a signal. The span of that attempt must not have the status Error. In the control, the
attempt ends because its wait leaves memory."""
import re

from harness import IS_CONTROL, report_result, wait_or_raise
from harness.processes import read_log
from harness.services.gateway import Cluster, set_up_case

set_up_case()
REQUEST = "no deadline" if IS_CONTROL else "deadline"

with Cluster() as cluster:
    cluster.start_nodes()
    wait_or_raise(lambda: cluster.send_request("node-1", "POST", "/calls/booking.book", REQUEST, "order-17")[1].get("progress"), 30, "the handler waits")
    leader = cluster.wait_for_leader(30)
    if not IS_CONTROL:
        cluster.run_operation(leader, "shut_down")
    report_result("Unset", wait_or_raise(lambda: re.search(r"span status: (.*)", read_log(leader)), 30, "a span has ended")[1].strip())
