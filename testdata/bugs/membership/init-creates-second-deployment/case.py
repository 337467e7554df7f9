"""`init` runs on three empty nodes while the original nodes and the peer that knows them are down. CONTROL=1 keeps that peer running."""
from harness import IS_CONTROL, log_event, require_condition, wait_until
from harness.directory import require_init
from harness.services.tls_nodes import (
    DNS_PAYMENTS, SINGLE_BOOKING, Node, all_nodes, create_nodes, dns_records, find_leader, init_payments, init_service, kill_nodes, log_cli_output,
    run_case, set_up_case, start_nodes, wait_until_stable, write_directory)

set_up_case()

def run_second_init():
    original_nodes, new_nodes = create_nodes("payments-original", 3), create_nodes("payments-new", 3)
    booking, audit = Node("booking-1"), Node("audit-1")
    require_init(), write_directory([DNS_PAYMENTS, SINGLE_BOOKING], [booking])
    dns_records["payments"] = original_nodes
    start_nodes([*original_nodes, booking])
    require_condition(init_payments() == init_service("booking") == 0, "the first init succeeds")
    first_nonce = wait_until_stable(original_nodes).get_value("submit_and_wait", Key="order-1")
    booking.get_value("wait_for_call", CallID=booking.get_value("call", Key="call-1"))
    kill_nodes(original_nodes + ([] if IS_CONTROL else [booking]))

    write_directory([DNS_PAYMENTS, SINGLE_BOOKING, {"name": "audit", "replicas": 1}], [booking, audit])
    dns_records["payments"] = new_nodes
    start_nodes([*new_nodes, audit])  # audit-1 starts for the first time, so it does not know the original deployment.
    init_service("audit")
    init_exit_status = init_payments()
    repeated, fresh = (new_nodes[0].send_command("submit_and_wait", 10, Key=key) for key in ("order-1", "order-2"))
    log_cli_output("status", "--service", "payments")

    dns_records["payments"] = original_nodes + new_nodes
    start_nodes([node for node in all_nodes if not node.is_running()])
    log_event(f"call of booking-1 after all nodes returned: {booking.send_command('wait_for_call', 40, CallID=booking.get_value('call', Key='call-2'))}")
    # The new nodes join the original deployment and can then lead it. The original nodes come first, in case there are two deployments.
    original_keys = require_condition(wait_until(lambda: (leader := find_leader(original_nodes) or find_leader(new_nodes)) and leader.list_keys(), 40),
                                      "View succeeds in the original deployment")
    log_event(f"problem of {new_nodes[0].name}: {[replica.get('problem') for replica in new_nodes[0].list_replicas()]}")
    has_run_twice, is_commit_lost = repeated.get("value", first_nonce) != first_nonce, "value" in fresh and "order-2" not in original_keys
    return (not has_run_twice and not is_commit_lost, f"init or the submissions are refused, or order-1 returns {first_nonce} and order-2 survives",
            f"init exit status={init_exit_status}; order-1={repeated}; order-2={fresh}; rows of the original deployment={original_keys}")

run_case(run_second_init)
