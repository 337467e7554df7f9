"""`retire` exits with 3 because a peer is down. A successor confirms calls. The operator repeats `retire` for the peer while the successor restarts."""
import signal, time

from harness import IS_CONTROL, require_condition, wait_until
from harness.services.scripted import destroy_nodes, make_call, run_case, run_cli, set_up_case, start_cluster, start_nodes, stop_nodes, wait_for_final_state

set_up_case()

def make_charge(token):
    return wait_for_final_state("booking-1", make_call("booking-1", "payments.charge", {"token": token}), 12)["state"]

def run_retirement():
    start_cluster({service: {"node_count": 1} for service in ("front", "booking", "payments")})
    require_condition(make_charge("before") == "done", "the call is done")
    destroy_nodes(["payments-1"])
    stop_nodes(["front-1"])
    require_condition(wait_until(lambda: run_cli("retire", "payments-1", "--yes").returncode == 3, 10), "retire misses front-1")
    require_condition(start_nodes(["payments-1"]), "the node starts with an empty disk")
    run_cli("retire", "payments-1", "--yes", is_printed=True)  # It creates the successor, and still misses front-1.
    time.sleep(3)  # The successor learns of the retirement from booking-1 before it meets front-1.
    require_condition(start_nodes(["front-1"]) and make_charge("after") == "done", "the successor confirms a call")
    if not IS_CONTROL:  # Trigger.
        stop_nodes(["payments-1"], signal.SIGTERM)
        time.sleep(1)
    run_cli("retire", "payments-1", "--yes", is_printed=True)
    if not IS_CONTROL:
        start_nodes(["payments-1"])
    state = make_charge("last")
    run_cli("status", is_printed=True)
    return "done", state

run_case(run_retirement)
