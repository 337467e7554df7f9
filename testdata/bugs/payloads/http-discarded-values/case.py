"""Posts bodies with a value that their type would discard. The bodies of the control fit."""
import json

from harness import IS_CONTROL, report_result, require_condition
from harness.services.single_node import Server, set_up_case

set_up_case()
if IS_CONTROL:
    BODIES = [b'{"ports":["Oslo","Kiel"]}', b'{"cents":100}']
else:
    BODIES = [b'{"ports":["Oslo","Kiel","Riga"]}', b'{"cents":100,"cents":9}', b'{"cents":100,"Cents":9}']

with Server() as server:
    answers = [server.post_request("/calls/shop.book?wait=20s", f"booking-{index}", body)[1] for index, body in enumerate(BODIES)]
actual = [(answer["state"], answer.get("response")) if "state" in answer else answer["error"]["code"] for answer in answers]
require_condition("unavailable" not in actual, f"each request is served: {answers}")
report_result([("done", json.loads(body)) if IS_CONTROL else "invalid_payload" for body in BODIES], actual)
