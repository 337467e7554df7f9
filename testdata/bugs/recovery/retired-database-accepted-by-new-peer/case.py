"""A retired database returns, and calls a peer that had confirmed the retirement without having met it."""
import time

from harness import IS_CONTROL, require_condition, wait_until
from harness.services.scripted import (
    build_child_step, count_effects, define_cluster, end_partition, get_status, init_services, list_nodes, make_call, nodes, partition_nodes, run_case,
    run_cli, set_up_case, start_nodes, stop_nodes, wait_for_final_state)

set_up_case()

def run_retirement():
    define_cluster({"front": {"node_count": 1}, "booking": {"node_count": 3, "instances": 1}, "payments": {"node_count": 1}})
    # Trigger: payments-1 has no channel to booking.0 at the retirement.
    require_condition(start_nodes([name for name in nodes if IS_CONTROL or name != "payments-1"]), "the nodes start")
    init_services("front", "booking")
    if IS_CONTROL:
        init_services("payments")
        wait_for_final_state("booking.0", make_call("booking.0", "payments.hold", {"token": "probe"}))
    call_id = make_call("front-1", "booking.flow", {"token": "booking", "steps": [
        {"kind": "sleep", "name": "pickup", "duration_ms": 3000}, build_child_step("charge", "payments.charge", "deposit")]})
    require_condition(wait_until(lambda: get_status("front-1", call_id)["state"] == "running", 20), "the call runs")
    time.sleep(0.5)
    stop_nodes(list_nodes("booking"))
    require_condition(IS_CONTROL or start_nodes(["payments-1"]), "payments-1 starts")
    init_services("payments")
    time.sleep(3)
    require_condition(run_cli("retire", "booking.0", "--yes", is_printed=True).returncode == 0, "every peer confirms the retirement")
    run_cli("resolve", call_id, "--state", "cancelled").check_returncode()
    partition_nodes(["front-1"], list_nodes("booking"))
    require_condition(start_nodes(list_nodes("booking")), "the nodes return with their disks")
    wait_until(lambda: count_effects("payments")["charge:deposit"], 10)
    end_partition(["front-1"])
    wait_until(lambda: "fenced" in run_cli("status").stdout, 10)
    run_cli("status", is_printed=True)
    return "cancelled, 0 charge(s)", f"{get_status('front-1', call_id)['state']}, {count_effects('payments')['charge:deposit']} charge(s)"

run_case(run_retirement)
