"""A follower with a correct clock submits a charge with WithStartTime(2 minutes from now), while the leader's clock is 3 minutes behind. The instance
then fails over to a node with a correct clock. No clock has shown the start time, so the call must wait. The control has an offset of 0."""
import time

from harness import IS_CONTROL, log_event, report_result, require_condition, wait_until
from harness.build import get_case_path
from harness.clock import set_clock_offset
from harness.http_client import post_json
from harness.services.scripted import count_effects, find_leader, get_status, nodes, set_up_case, start_cluster, stop_nodes

INSTANCE, DELAY_SECONDS = "booking.0", 120

set_up_case(extensions=[get_case_path("case.go")])
start_cluster({"booking": {"node_count": 3, "instances": 1}})
leader = require_condition(wait_until(lambda: find_leader(INSTANCE), 20), "a node runs the instance")
follower = next(node for node in nodes.values() if node is not leader)
set_clock_offset(leader.process, 0 if IS_CONTROL else -180)
submit_time = time.monotonic()
reply = post_json(f"{follower.host.address}:7201", "/submit", {"requests": [{"token": "deposit"}], "delay_ms": DELAY_SECONDS * 1000}, 20)
require_condition("value" in reply and find_leader(INSTANCE) is leader, f"the call is forwarded to {leader.name}: {reply}")
stop_nodes([leader.name])
require_condition(wait_until(lambda: find_leader(INSTANCE), 20), "another node runs the instance")
wait_until(lambda: count_effects("booking")["charge:deposit"], 5)
state, charge_count, elapsed_seconds = get_status(INSTANCE, reply["value"])["state"], count_effects("booking")["charge:deposit"], time.monotonic() - submit_time
log_event(f"the call is {state} after {elapsed_seconds:.1f} s of {DELAY_SECONDS} s")
require_condition(elapsed_seconds < DELAY_SECONDS, "the start time has not passed")
report_result("pending, charges: 0", f"{state}, charges: {charge_count}")
