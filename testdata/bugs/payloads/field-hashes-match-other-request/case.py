"""Repeats an idempotency key with another request of the same type, once the first call is a summary."""
from harness import IS_CONTROL, report_result, wait_or_raise
from harness.services.gateway import Cluster, set_up_case

set_up_case()
PATH = "/calls/booking.book?wait=30s"
FIRST_BODY = {"id": "17", "insured_value": {"cents": 900000}}
OTHER_BODY = {"id": "17", "insured_value": {"cents": 1}} if IS_CONTROL else {"id": "17"}
with Cluster() as cluster:
    cluster.start_nodes()
    status_code, first = cluster.send_request("node-1", "POST", PATH, FIRST_BODY, "order-17")
    assert status_code == 200, first
    wait_or_raise(lambda: any(cluster.run_operation(node, "is_request_expired", id=first["id"]).get("value") for node in cluster.nodes), 40)
    status_code, answer = cluster.send_request("node-1", "POST", PATH, OTHER_BODY, "order-17")
print(answer)
assert status_code in (200, 422)
report_result(422, status_code)
