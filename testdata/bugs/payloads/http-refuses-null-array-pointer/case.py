"""A body has null for a field of type *[2]float64, as encoding/json writes for a nil pointer. The control has two elements."""
from harness import IS_CONTROL, report_result
from harness.services.single_node import Server, set_up_case

set_up_case()

with Server() as server:
    status_code, response = server.post_request("/calls/shop.book?wait=20s", "order-1", {"position": [1, 2] if IS_CONTROL else None})
print(response)
report_result(200, status_code)
