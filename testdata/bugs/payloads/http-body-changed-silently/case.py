"""Posts bodies that do not fit the request type to a handler that returns its request. The bodies of the control fit."""
from harness import IS_CONTROL, report_result
from harness.services.gateway import Cluster, set_up_case

set_up_case()
if IS_CONTROL:
    bodies = [{"stops": ["Oslo", "Kiel"]}, {"grams": 20000000}, {"price": {"cents": 500, "currency": "NOK"}}]
else:
    bodies = [{"stops": ["Oslo", "Kiel", "Lyon"]}, {"grams": 20000001}, {"price": {"cents": 500, "curency": "NOK"}}]
with Cluster() as cluster:
    cluster.start_nodes()
    changed_count = 0
    for index, body in enumerate(bodies):
        status_code, call = cluster.send_request("node-1", "POST", "/calls/booking.echo?wait=10s", body, key=f"order-{index}")
        print(f"sent {body}; status {status_code}; the handler received {call.get('response')}")
        changed_count += status_code != 400 and call["response"] != body
report_result("0 accepted bodies were changed", f"{changed_count} accepted bodies were changed")
