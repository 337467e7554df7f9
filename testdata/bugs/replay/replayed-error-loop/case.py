"""A handler repeats a throttled step in a loop, and is replayed after a restart. In the control the step is not throttled."""
from harness import IS_CONTROL, report_result, require_condition
from harness.services.single_node import Server, set_up_case

set_up_case()

with Server() as server:
    def get_call(wait):
        return server.post_request(f"/calls/shop.pay?wait={wait}", "order-1", not IS_CONTROL)[1]

    call = next((answer for answer in (get_call("500ms") for _ in range(40)) if answer.get("progress") == "charged"), None)
    require_condition(call, 'the progress is "charged" within 20 s')
    server.restart_node()
    server.post_request(f"/calls/{call['id']}/signals/approval", "approval-1", True)
    call = get_call("20s")
report_result("done, charged=backup committed=backup", f"{call['state']}, {call.get('response')}")
