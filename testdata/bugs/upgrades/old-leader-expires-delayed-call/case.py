"""During the upgrade, an upgraded node submits a call with WithDelay(3 s) and WithTimeout(2 s), and a b445def9 node runs its instance.
This release starts the timeout after the delay, so the call must be done.

CONTROL=1 upgrades all nodes first, with KeepOldFormats."""
import signal

from harness import IS_CONTROL, report_result, require_condition, wait_or_raise
from harness.services.scripted import (
    find_leader, init_services, list_nodes, nodes, set_up_case, start_cluster, start_nodes, stop_nodes, wait_for_final_state, wait_until_healthy)

set_up_case(old_revision="b445def9")
start_cluster({"booking": {"node_count": 3, "instances": 1}}, "b445def9", ["-keep-old-formats"])
init_services()
# The preferred leader keeps b445def9, so the instance does not move.
leader = wait_or_raise(lambda: find_leader("booking.0"))
submitter = next(node for node in nodes.values() if node is not leader)
for name in list_nodes("booking") if IS_CONTROL else [submitter.name]:
    stop_nodes([name], signal.SIGTERM)
    require_condition(start_nodes([name], "current") and wait_until_healthy(), f"{name} is upgraded")
reply = submitter.send_command("call", 20, method="booking.charge", requests=[{"token": "deposit"}], delay_ms=3000, deadline_ms=2000)
call_id, = require_condition(reply.get("value"), f"Submit succeeds: {reply}")
require_condition(IS_CONTROL or find_leader("booking.0").version == "b445def9", "a b445def9 node runs the instance")
status = wait_for_final_state("booking.0", call_id)
report_result(("done", "<nil>"), (status["state"], status["error"]))
