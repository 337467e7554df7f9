"""A client repeats a Submit after the listed instance that has its idempotency key was drained and removed. The control removes another one."""
from cluster import *

def run_removal():
    (key_owner, successor, other), payments = create_nodes("booking", 3), Node("payments-1")
    services = [{"name": "booking", "replicas": 1}]
    write_directory(services, all_nodes, shards_by_node={key_owner: "0-1021", successor: "1022", other: "1023"})
    start_nodes(all_nodes)
    first_nonce = key_owner.get_value("submit_and_wait", 30, Key="order-1")
    removed = other if IS_CONTROL else key_owner
    drain = run_cli("drain", removed.name)
    log_event(drain.stdout)
    is_refused = not IS_CONTROL and drain.returncode != 0 and "--abandon-keys" in drain.stdout  # Its advice is to move only the shards.
    require_condition(drain.returncode == 0 or is_refused, "the drain succeeds, or names the idempotency keys")
    remaining = [node for node in all_nodes if node is not removed or is_refused]
    write_directory(services, remaining, shards_by_node={key_owner: "0-1021", successor: "1022-1023"} if IS_CONTROL else {successor: "0-1022", other: "1023"})
    for node in remaining:
        node.get_value("reload_directory")
    if not is_refused:
        removed.stop_process(signal.SIGTERM)
    repeated = successor.send_command("submit_and_wait", 30, Key="order-1")
    keys = require_condition(payments.list_keys(), "View succeeds")
    return keys == ["order-1"] and repeated.get("value") == first_nonce, f"one charge, with the result {first_nonce}", f"charges={keys}; resubmission={repeated}"

run_case(run_removal)
