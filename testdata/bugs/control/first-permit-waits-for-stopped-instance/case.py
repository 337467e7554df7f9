"""Three instances under Open have a method with a rate limit of 300 per second. All run, and `status` is healthy. The process of payments-3
is then killed, and the method gets its first call on payments-1, whose own share is 100 per second.

CONTROL=1 also calls the method once before the kill."""
import time

from harness import IS_CONTROL, report_result, require_condition
from harness.build import get_case_path
from harness.services.scripted import make_call, run_cli, set_up_case, start_cluster, stop_nodes, wait_for_final_state, wait_until_healthy

ROUTING_KEY = "account-0"  # Its shard is 204, which payments-1 owns.


def charge_account(token):
    call_id = make_call("booking-1", "payments.charge", {"token": token, "routing_key": ROUTING_KEY})
    return wait_for_final_state("booking-1", call_id, 20)["state"]


set_up_case(extensions=[get_case_path("case.go")])
start_cluster({"booking": {"node_count": 1}, "payments": {"node_count": 3}}, flags=["-open"])
if IS_CONTROL:
    require_condition(charge_account("before") == "done", "the first call is done")
time.sleep(5)
require_condition(wait_until_healthy(), "the status is healthy")
stop_nodes(["payments-3"])
state = charge_account("after")
run_cli("status", is_printed=True)
report_result("done", state)
