"""Reads a protobuf response with an int64 in a oneof over HTTP. With CONTROL=1, the integer is below 2^53."""
from harness import IS_CONTROL, report_result
from harness.services.gateway import Cluster, set_up_case

set_up_case()

with Cluster() as cluster:
    cluster.start_nodes()
    status_code, call = cluster.send_request("node-1", "POST", "/calls/booking.charge?wait=30s", {"value": "17"}, "order-17")
print(call)
assert status_code == 200 and call["state"] == "done"
report_result({"O": {"I": 500 if IS_CONTROL else 1799503089123456789}}, call.get("response"))
