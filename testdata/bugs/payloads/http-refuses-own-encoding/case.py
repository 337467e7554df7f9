"""Posts bodies that are exactly what the request types encode, to handlers that echo them."""
from harness import IS_CONTROL, report_result
from harness.services.gateway import Cluster, set_up_case

set_up_case()
BODIES = {"money": {"cents": 500, "currency": "USD"}, "parcel": {"size": {"length_mm": 0}}} if IS_CONTROL else {
    "money": {"cents": 500, "currency": "EUR"},
    "parcel": {"size": {"length_mm": 1200}},
    "point": {"type": "Point", "coordinates": [10.75, 59.91]},
}
with Cluster() as cluster:
    cluster.start_nodes()
    answers = {name: cluster.send_request("node-1", "POST", f"/calls/booking.{name}?wait=30s", body, name) for name, body in BODIES.items()}
print(*answers.items(), sep="\n")
assert all(status_code in (200, 400) for status_code, _ in answers.values())
report_result(BODIES, {name: answer.get("response", status_code) for name, (status_code, answer) in answers.items()})
