"""Combines a range on one column with an equality on another. With CONTROL=1, the two arguments are different days."""
from harness import IS_CONTROL, report_result
from harness.services.gateway import Cluster, set_up_case

set_up_case()

with Cluster() as cluster:
    cluster.start_nodes()
    status_code, call = cluster.send_request("node-1", "POST", "/calls/booking.count?wait=30s", 1 if IS_CONTROL else 0, "count-1")
assert status_code == 200 and call["state"] == "done", call
report_result(1, call["response"])
