"""A client repeats a Submit after the shard of its idempotency key has moved between two listed instances. The control moves other shards."""
from cluster import *

def run_shard_move():
    (old_owner, new_owner), payments = create_nodes("booking", 2), Node("payments-1")
    write_directory([], all_nodes, shards_by_node={old_owner: "0-1022", new_owner: "1023"})
    start_nodes(all_nodes)
    first_nonce = old_owner.get_value("submit_and_wait", 30, Key="order-1")
    write_directory([], all_nodes, shards_by_node={old_owner: "0-1021", new_owner: "1022-1023"} if IS_CONTROL else {old_owner: "0", new_owner: "1-1023"})
    for node in all_nodes:  # The old owner is first, as docs/operations.md prescribes.
        node.get_value("reload_directory")
        time.sleep(2)
    repeated = new_owner.send_command("submit_and_wait", 15, Key="order-1")
    keys = require_condition(payments.list_keys(), "View succeeds")
    return keys == ["order-1"], f"one charge, with the result {first_nonce}", f"charges={keys}; resubmission={repeated}"

run_case(run_shard_move)
