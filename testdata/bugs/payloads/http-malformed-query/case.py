"""A semicolon separates the parameters timeout and wait. The call must be refused, or get its timeout. The control has an ampersand."""
from harness import IS_CONTROL, report_verdict, require_condition
from harness.services.single_node import Server, set_up_case

set_up_case()

with Server() as server:
    answer = server.post_request(f"/calls/shop.reserve?timeout=500ms{'&' if IS_CONTROL else ';'}wait=1s", "reservation-1", "truck-7")[1]
    if (actual := (answer.get("error") or {}).get("code")) != "invalid_argument":
        require_condition("id" in answer, f"the call is accepted: {answer}")
        actual = server.get_call("/calls/shop.reserve?wait=20s", "reservation-1", "truck-7")["state"]
report_verdict(actual in ("invalid_argument", "cancelled"), "invalid_argument or cancelled", actual)
