"""Combines a range on one column with an equality on another. With CONTROL=1, the two arguments are different days."""
from cluster import IS_CONTROL, Cluster, report_result

with Cluster() as cluster:
    cluster.start_nodes()
    status_code, call = cluster.send_request("node-1", "POST", "/calls/booking.count?wait=30s", 1 if IS_CONTROL else 0, "count-1")
assert status_code == 200 and call["state"] == "done", call
report_result(1, call["response"])
