"""Sends the same bytes with the same key to an upgraded node and then to the last old one, in a rolling deploy that adds a request field.
The control finishes the deploy first."""
from harness import IS_CONTROL, report_result
from harness.services.gateway import Cluster, set_up_case

set_up_case()

with Cluster() as cluster:
    def submit_order(node):
        return cluster.send_request(node, "POST", "/calls/booking.charge?wait=10s", b'{"cents":500,"note":"fragile"}', key="order-17")

    cluster.start_nodes()
    cluster.deploy_release(2, ["node-1", "node-2"])
    cluster.deploy_release(2 if IS_CONTROL else 1, ["node-3"])  # The restart leaves the instance on an upgraded node.
    first_status_code, first_body = submit_order("node-1")
    assert first_body.get("state") == "done", f"the first request got {first_status_code} {first_body}"
    second_status_code, second_body = submit_order("node-3")
    print(f"first: {first_status_code} {first_body}\nrepeated: {second_status_code} {second_body}\neffects: {cluster.count_effects('order-17')}")
expected = "the repetition gets the first call, or 503"
is_correct = second_body.get("id") == first_body["id"] or second_status_code == 503
report_result(expected, expected if is_correct else f"the repetition gets {second_status_code} {second_body.get('error', {}).get('code')}")
