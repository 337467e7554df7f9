"""A call is open while a deploy changes a field of its request from []byte to json.RawMessage. The handler must get the same bytes, or the run
must be suspended. The control changes the field to string, which is refused."""
import base64

from harness import IS_CONTROL, report_result, wait_or_raise
from harness.services.gateway import Cluster, set_up_case

set_up_case()
DOCUMENT = '{"pallets":5}'
EXACT_OR_REFUSED = f"{DOCUMENT} or a suspension"


def get_call():
    return cluster.send_request("node-1", "GET", f"/calls/{call_id}")[1]


def get_outcome():
    call = get_call()
    if call.get("error", {}).get("code") == "suspended" or call.get("response") == DOCUMENT:
        return EXACT_OR_REFUSED
    return call.get("response")


with Cluster() as cluster:
    cluster.start_nodes()
    body = {"document": base64.b64encode(DOCUMENT.encode()).decode()}
    call_id = wait_or_raise(lambda: cluster.send_request("node-1", "POST", "/calls/booking.store", body, "order-17")[1].get("id"))
    wait_or_raise(lambda: get_call().get("state") == "running", 30, "the handler has started")
    cluster.deploy_release(3 if IS_CONTROL else 2)
    wait_or_raise(lambda: cluster.send_request("node-1", "POST", f"/calls/{call_id}/signals/approval", "kim", "approval-17")[0] == 204)
    report_result(EXACT_OR_REFUSED, wait_or_raise(get_outcome, 30, "the call is done or suspended"))
