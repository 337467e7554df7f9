"""`retire` is run for an instance that has no majority, while a node with an intact replica answers the CLI."""
import time

from harness import IS_CONTROL, require_condition, wait_until
from harness.services.scripted import get_status, make_call, run_case, run_cli, set_up_case, start_cluster, start_nodes, stop_nodes, wait_for_final_state

set_up_case()

def run_retirement():
    start_cluster({service: {"node_count": 3, "instances": 1} for service in ("booking", "payments")})
    call_id = make_call("booking.0", "payments.flow", {"token": "deposit", "steps": [{"kind": "sleep", "name": "wait", "duration_ms": 8000}]})
    require_condition(wait_until(lambda: get_status("booking.0", call_id)["state"] == "running", 5), "the call runs")
    stop_nodes(["payments-1", "payments-2"])
    time.sleep(5)
    run_cli("force", "payments.0", "--dry-run", is_printed=True).check_returncode()
    if not IS_CONTROL:  # Trigger.
        run_cli("retire", "payments.0", "--dry-run", is_printed=True), run_cli("retire", "payments.0", "--yes", is_printed=True)
    require_condition(start_nodes(["payments-1", "payments-2"]), "the nodes restart with their disks")
    state = wait_for_final_state("booking.0", call_id, 12)["state"]
    run_cli("status", is_printed=True)
    return "done", state

run_case(run_retirement)
