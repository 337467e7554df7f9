"""Every instance of a service is lost and retired while one peer is down. Empty successors start and accept calls. The peer returns."""
import collections, time

from harness import IS_CONTROL, log_event, require_condition, wait_until
from harness.services.scripted import (
    count_effects, destroy_nodes, get_status, instances_by_service, list_nodes, recover_instance, run_case, run_cli, send_to_instance, set_up_case,
    start_cluster, start_nodes, stop_nodes)

set_up_case()

def run_retirement():
    single_copy = {"node_count": 1, "replicas": 1}
    start_cluster({"front": single_copy, "booking": single_copy, "payments": {"node_count": 3, "instances": 8}})
    instances = instances_by_service["payments"]
    for caller in ("front-1", "booking-1"):
        send_to_instance(caller, "call", method="payments.charge", requests=[{"token": f"{caller}/{index}"} for index in range(100)])
    require_condition(wait_until(lambda: len(count_effects("payments")) == 200, 10), "both callers have met every instance")
    destroy_nodes(list_nodes("payments"))
    if not IS_CONTROL:  # Trigger: front-1 misses the retirement.
        stop_nodes(["front-1"])
    time.sleep(1)
    log_event("exit codes of retire:", [run_cli("retire", instance, "--yes").returncode for instance in instances])
    require_condition(start_nodes(list_nodes("payments")), "the nodes start with empty disks")
    log_event("exit codes of the repeated retire:", [run_cli("retire", instance, "--yes").returncode for instance in instances])
    if IS_CONTROL:
        stop_nodes(["front-1"])
    steps = [{"kind": "sleep", "name": "wait", "duration_ms": 8000}]
    call_ids = send_to_instance("booking-1", "call", method="payments.flow", requests=[{"token": f"flow/{index}", "steps": steps} for index in range(40)])
    count_states = lambda: dict(collections.Counter(get_status("booking-1", call_id)["state"] for call_id in call_ids))
    require_condition(wait_until(lambda: count_states() == {"running": 40}, 8), "the successors run the calls")
    require_condition(start_nodes(["front-1"]), "front-1 returns")
    send_to_instance("front-1", "call", method="payments.charge", requests=[{"token": f"later/{index}"} for index in range(100)])
    wait_until(lambda: count_states() == {"done": 40}, 15, 0.5)
    run_cli("status", is_printed=True)
    fenced = [instance for instance in instances if "fenced" in run_cli("status", "-i", instance).stdout]
    for instance in fenced:
        recover_instance(instance, "--timeout", "500ms")
    return {"fenced": [], "calls": {"done": 40}}, {"fenced": fenced, "calls": count_states()}

run_case(run_retirement)
