"""`retire` exits with 3 because a peer is down. A successor confirms calls. The operator repeats `retire` for the peer while the successor restarts."""
from cluster import *

def make_charge(token):
    return wait_for_final_state("booking-1", make_call("booking-1", "payments.charge", {"token": token}), 12)["state"]

def run_retirement():
    start_cluster({service: {"node_count": 1} for service in ("front", "booking", "payments")})
    require_value(make_charge("before") == "done", "the call is done")
    destroy_nodes(["payments-1"])
    stop_nodes(["front-1"])
    require_value(wait_until(lambda: execute_cli("retire", "payments-1", "--yes").returncode == 3, 10), "retire misses front-1")
    require_value(start_nodes(["payments-1"]), "the node starts with an empty disk")
    execute_cli("retire", "payments-1", "--yes", is_printed=True)  # It creates the successor, and still misses front-1.
    time.sleep(3)  # The successor learns of the retirement from booking-1 before it meets front-1.
    require_value(start_nodes(["front-1"]) and make_charge("after") == "done", "the successor confirms a call")
    if not IS_CONTROL:  # Trigger.
        stop_nodes(["payments-1"], signal.SIGTERM)
        time.sleep(1)
    execute_cli("retire", "payments-1", "--yes", is_printed=True)
    if not IS_CONTROL:
        start_nodes(["payments-1"])
    state = make_charge("last")
    execute_cli("status", is_printed=True)
    return "done", state

run_case(run_retirement)
