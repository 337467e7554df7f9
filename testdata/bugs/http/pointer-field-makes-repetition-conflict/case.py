"""A client omits a field of its request, and repeats the same bytes with the same key at another node. Meanwhile, a rolling deploy has changed
the type of that field from int to *int. The repetition must return the first call. The control deploys the same type again."""
from harness import IS_CONTROL, report_result, require_condition, wait_or_raise
from harness.services.gateway import Cluster, set_up_case

set_up_case()


def submit_charge(node):
    """Returns None for a status code that asks for a repetition."""
    status_code, body = cluster.send_request(node, "POST", "/calls/booking.charge?wait=20s", b'{"cents":500}', "order-17")
    return None if status_code in (202, 429, 503) else (status_code, body.get("id") or body["error"])


with Cluster() as cluster:
    cluster.start_nodes()
    first = wait_or_raise(lambda: submit_charge("node-1"), 30, "the first request is answered")
    require_condition(first[0] == 200, f"the first request gets status 200: {first}")
    cluster.deploy_release(1 if IS_CONTROL else 2, ["node-2"])
    report_result(first, wait_or_raise(lambda: submit_charge("node-2"), 30, "the repetition is answered"))
