"""A client polls a call to every instance by repeating its request, as ExposeMethodOnAll advises. The call of the first instance has ended
more than Retention ago, and that of the second still runs. A deploy renames a field of the request, with the tag formerly. The repetition
must still return both calls. The control deploys the same type again."""
from harness import IS_CONTROL, report_result, require_condition, wait_or_raise
from harness.services.gateway import Cluster, set_up_case

set_up_case()


def submit_backfill():
    return cluster.send_request("node-1", "POST", "/calls/booking.backfill/all", {"table": "bookings", "rows": 1000}, "backfill-1")


def is_request_expired(call_id):
    return any(cluster.run_operation(node, "is_request_expired", id=call_id).get("value") for node in cluster.nodes)


def repeat_until_available():
    status_code, body = submit_backfill()
    return status_code != 503 and (status_code, body)


with Cluster(2) as cluster:
    cluster.start_nodes()
    status_code, first = wait_or_raise(repeat_until_available, 30, "the first request is answered")
    require_condition(status_code == 202, f"the first request gets status 202: {first}")
    wait_or_raise(lambda: is_request_expired(first["calls"][0]["id"]), 40, "the call of booking.0 is a summary")
    cluster.deploy_release(1 if IS_CONTROL else 2)
    status_code, repeated = wait_or_raise(repeat_until_available, 30, "the repetition is answered")
    report_result((202, [call["id"] for call in first["calls"]]), (status_code, repeated.get("error") or [call["id"] for call in repeated["calls"]]))
