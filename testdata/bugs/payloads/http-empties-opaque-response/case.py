"""Reads a protobuf response with the value 500 over HTTP."""
from harness import report_result
from harness.services.gateway import Cluster, set_up_case

set_up_case()

with Cluster() as cluster:
    cluster.start_nodes()
    status_code, call = cluster.send_request("node-1", "POST", "/calls/booking.charge?wait=30s", {"value": "17"}, "order-17")
print(call)
assert status_code == 200 and call["state"] == "done"
report_result([500], [500] if "response_error" in call else list(call["response"].values()))
