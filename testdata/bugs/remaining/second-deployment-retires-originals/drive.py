"""While the original nodes are down, empty nodes get `init --force`, and their fenced instance is recovered. The original nodes then return
with intact disks. In the control they return before `recover`."""
from cluster import *

def run_recovery():
    original_nodes, new_nodes, booking = create_nodes("payments-original", 3), create_nodes("payments-new", 3), Node("booking-1")
    write_directory([DNS_PAYMENTS], [booking])
    dns_records["payments"] = original_nodes
    start_nodes([*original_nodes, booking])
    require_condition(init_payments() == 0, "the first init succeeds")
    wait_until_stable(original_nodes)
    booking.get_value("wait_for_call", CallID=booking.get_value("call", Key="order-1"))
    kill_nodes([*original_nodes, booking])

    dns_records["payments"] = new_nodes
    start_nodes(new_nodes)
    require_condition(log_cli_output("init", "payments", "--force", "--timeout", "40s", certificate="services/payments") == 0, "init --force succeeds")
    wait_for_leader(new_nodes, 3)
    booking.start_process()
    booking.get_value("call", Key="order-2")
    require_condition(wait_until(lambda: "fenced" in run_cli("status", "-i", "payments.0").stdout, 60, 0.5), "booking-1 fences the new instance")
    if IS_CONTROL:
        dns_records["payments"] = original_nodes + new_nodes
        start_nodes(original_nodes)
        wait_for_leader(original_nodes)
        time.sleep(10)  # The new nodes resolve the DNS name again.
    log_cli_output("recover", "payments.0")

    kill_nodes([node for node in original_nodes + new_nodes if node.is_running()])
    dns_records["payments"] = original_nodes
    start_nodes(original_nodes)
    booking.get_value("call", Key="order-3")
    def is_original_fenced():
        return any("fenced" in replica.get("problem", "") for node in original_nodes for replica in node.list_replicas())
    is_fenced = wait_until(is_original_fenced, 20 if IS_CONTROL else 90)
    log_cli_output("status", "--service", "payments")
    keys = wait_until(lambda: (leader := find_leader(original_nodes)) and leader.list_keys(2), 0 if is_fenced else 20)
    return not is_fenced and "order-1" in (keys or []), "the original instance serves order-1", f"is_fenced={is_fenced}; View={keys}"

run_case(run_recovery)
