"""A rolling deploy exposes a method. A client submits a call at an upgraded node, and then reads, cancels and signals it at a node that is not
upgraded yet. That node must serve each request or ask for a repetition, as it does for the submission. It must not deny that the client's
own call exists. The control upgrades that node first."""
from harness import IS_CONTROL, report_result, require_condition, wait_or_raise
from harness.services.gateway import Cluster, set_up_case

set_up_case()


def submit_booking():
    return cluster.send_request("node-1", "POST", "/calls/booking.book", "17", "order-17")[1].get("id")


with Cluster() as cluster:
    cluster.start_nodes()
    cluster.deploy_release(2, ["node-1", "node-2"] if IS_CONTROL else ["node-1"])
    call_id = wait_or_raise(submit_booking, 30, "the upgraded node accepts the call")
    answers = {
        "submit": cluster.send_request("node-2", "POST", "/calls/booking.book", "17", "order-17"),
        "get": cluster.send_request("node-2", "GET", f"/calls/{call_id}"),
        "cancel": cluster.send_request("node-2", "POST", f"/calls/{call_id}/cancel"),
        "signal": cluster.send_request("node-2", "POST", f"/calls/{call_id}/signals/approval", "kim", "approval-17"),
    }
    print(*answers.items(), sep="\n")
    require_condition(submit_booking() == call_id, "the upgraded node still has the call")
    report_result([], [request_name for request_name, (status_code, _) in answers.items() if status_code == 404])
