"""While the original nodes are down, empty nodes get `init`, with and without the lock, and `recover`. The original nodes then return
with intact disks. Only `init --replace OLD_ID` may give them up. In the control they return before those commands."""
import pathlib, shutil

from harness import IS_CONTROL, require_condition, wait_until
from harness.cli import run_cli_with_tls
from harness.directory import require_init
from harness.services.tls_nodes import (
    DNS_PAYMENTS, SINGLE_BOOKING, Node, create_nodes, dns_records, find_leader, get_service_id, init_payments, init_service, kill_nodes, log_cli_output,
    run_case, set_up_case, start_nodes, wait_until_stable, write_directory)

set_up_case()

def run_recovery():
    original_nodes, new_nodes, booking = create_nodes("payments-original", 3), create_nodes("payments-new", 3), Node("booking-1")
    require_init(), write_directory([DNS_PAYMENTS, SINGLE_BOOKING], [booking])
    dns_records["payments"] = original_nodes
    start_nodes([*original_nodes, booking])
    require_condition(init_service("--all") == 0, "the first init succeeds")
    original_id = get_service_id(wait_until_stable(original_nodes))
    booking.get_value("wait_for_call", CallID=booking.get_value("call", Key="order-1"))
    kill_nodes([*original_nodes, booking])

    lock_path = pathlib.Path("directory.json.payments.lock")
    lock_path.rename("payments.lock")
    dns_records["payments"] = new_nodes + (original_nodes if IS_CONTROL else [])
    start_nodes([*dns_records["payments"], booking])
    booking.get_value("call", Key="order-2")
    require_condition(init_service("payments", "--force") == 2, "init has no --force")
    require_condition((init_payments() == 0) == IS_CONTROL, "init is refused while only booking-1 has the lock")
    shutil.copy("payments.lock", lock_path)
    require_condition(init_payments() == 0 and original_id in lock_path.read_text(), "init keeps the lock")
    require_condition(log_cli_output("recover", "payments.0") != 0, "nothing is recovered")
    require_condition(IS_CONTROL or not any(node.list_replicas() for node in new_nodes), "the new nodes have created nothing")

    dns_records["payments"] = original_nodes + new_nodes
    start_nodes([node for node in original_nodes if not node.is_running()])
    booking.get_value("call", Key="order-3")
    def list_keys():
        keys = (leader := find_leader(dns_records["payments"])) and leader.list_keys(2)
        return keys and "order-3" in keys and sorted(keys)
    keys = wait_until(list_keys, 60)
    replacement = run_cli_with_tls("init", "payments", "--replace", original_id, "--wait", "20s")
    require_condition(replacement.returncode != 0 and "these nodes hold replicas" in replacement.stdout and original_id in lock_path.read_text(),
                      f"init --replace is refused while the original nodes answer: {replacement.stdout}")
    keys = keys and wait_until(list_keys, 10)
    log_cli_output("status", "--service", "payments")
    return keys == ["order-1", "order-2", "order-3"], "the original instance serves all three orders", f"View={keys}"

run_case(run_recovery)
