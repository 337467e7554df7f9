"""A handler selects its branch with errors.Is on a step's error, and is replayed. In the control the error wraps a sentinel."""
from harness import IS_CONTROL, report_result, require_condition
from harness.services.single_node import Server, set_up_case

set_up_case()

with Server() as server:
    # A run leaves memory after it has waited 5 s for a signal, so the signal starts attempt 2.
    call_id = server.get_call("/calls/shop.pay?wait=7s", "order-1", IS_CONTROL)["id"]
    server.post_request(f"/calls/{call_id}/signals/approval", "approval-1", True)
    call = server.get_call("/calls/shop.pay?wait=20s", "order-1", IS_CONTROL)
require_condition(call["attempt"] >= 2, f"the run is replayed: {call}")
report_result("done, executed steps: reconcile", f"{call['state']}, executed steps: {call.get('response')}")
