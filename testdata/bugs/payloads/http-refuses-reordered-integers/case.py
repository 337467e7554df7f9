"""Posts two descending ids to a type that sorts them. With CONTROL=1, the ids are below 2^23."""
from harness import IS_CONTROL, report_result
from harness.services.gateway import Cluster, set_up_case

set_up_case()
first_id = 201 if IS_CONTROL else 20000001
with Cluster() as cluster:
    cluster.start_nodes()
    status_code, call = cluster.send_request("node-1", "POST", "/calls/booking.ship?wait=30s", [first_id + 1, first_id], "order-17")
print(call)
report_result((200, [first_id, first_id + 1]), (status_code, call.get("response")))
