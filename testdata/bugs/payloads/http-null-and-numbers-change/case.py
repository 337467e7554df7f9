"""Posts bodies that their types cannot hold, to handlers that echo them."""
from harness import IS_CONTROL, report_result
from harness.services.gateway import Cluster, set_up_case

set_up_case()
BODIES = {
    "limit": {"max_cents": 500 if IS_CONTROL else None},
    "temperatures": [-18.5, -18 if IS_CONTROL else None, -19],
    "order": {"quantity": 1, "attributes": {"customer_id": 7 if IS_CONTROL else 2**53 + 1}},
    "price": {"amount": 12.5 if IS_CONTROL else 1234567.89},
}
with Cluster() as cluster:
    cluster.start_nodes()
    answers = {name: cluster.send_request("node-1", "POST", f"/calls/booking.{name}?wait=30s", body, name) for name, body in BODIES.items()}
assert all(status_code == 200 or status_code == 400 and not IS_CONTROL for status_code, _ in answers.values()), answers
report_result([], [f"{BODIES[name]} arrived as {answer['response']}" for name, (status_code, answer) in answers.items()
                   if status_code == 200 and answer["response"] != BODIES[name]])
