"""`retire` misses a peer that is down. That peer returns, and answers the empty successor before the peer that knows of the retirement does."""
import time

from harness import IS_CONTROL, require_condition, wait_until
from harness.services.scripted import (
    destroy_nodes, end_partition, make_call, partition_nodes, run_case, run_cli, set_up_case, start_cluster, start_nodes, stop_nodes, wait_for_final_state)

set_up_case()

def make_charge(token):
    return wait_for_final_state("booking-1", make_call("booking-1", "payments.charge", {"token": token}), 15)["state"]

def run_retirement():
    start_cluster({service: {"node_count": 1} for service in ("front", "booking", "payments")})
    for caller in ("front-1", "booking-1"):
        require_condition(wait_for_final_state(caller, make_call(caller, "payments.charge", {"token": caller}))["state"] == "done", "the call is done")
    destroy_nodes(["payments-1"])
    stop_nodes(["front-1"])
    require_condition(wait_until(lambda: run_cli("retire", "payments-1", "--yes").returncode == 3, 10), "retire misses front-1")
    partition_nodes(["payments-1"], ["front-1" if IS_CONTROL else "booking-1"])  # Trigger: the order of the two answers.
    require_condition(start_nodes(["payments-1"]), "the node starts with an empty disk")
    run_cli("retire", "payments-1", "--yes", is_printed=True)  # It creates the successor, and still misses front-1.
    require_condition(start_nodes(["front-1"]), "front-1 starts")
    time.sleep(3)
    end_partition(["payments-1"])
    run_cli("retire", "payments-1", "--yes", is_printed=True)
    state = make_charge("last")
    print(run_cli("status").stdout)
    return "done", state

run_case(run_retirement)
