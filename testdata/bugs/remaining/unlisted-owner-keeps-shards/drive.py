"""A new directory omits the owner of all shards without a drain. Only a new instance and a new caller have it so far. In the control it
still lists the old owner, with one shard."""
from cluster import *

def run_shard_move():
    (old_owner, new_owner), old_caller, new_caller = create_nodes("payments", 2), Node("booking-1"), Node("audit-1")
    services = [{"name": "payments", "replicas": 1}]
    write_directory(services, [old_owner, old_caller], shards_by_node={old_owner: "0-1023"})
    new_shards = {old_owner: "1023", new_owner: "0-1022"} if IS_CONTROL else {new_owner: "0-1023"}
    write_directory(services, [*new_shards, new_caller], "new-directory.json", shards_by_node=new_shards)
    def charge_account(caller, key):
        return caller.send_command("submit_and_wait", 12, Key=key, RoutingKey="account-1")
    start_nodes([old_owner, old_caller])
    require_condition("value" in charge_account(old_caller, "first"), "the old owner runs a call")
    start_nodes([new_owner, new_caller], "-directory", "new-directory.json")
    log_event(f"second={charge_account(new_caller, 'second')} third={charge_account(old_caller, 'third')}")
    keys_by_node = {node.name: node.list_keys(3) or [] for node in (old_owner, new_owner)}
    has_two_owners = "second" in keys_by_node[new_owner.name] and "third" in keys_by_node[old_owner.name]
    return not has_two_owners, "the old owner runs no call for routing key account-1 after the new owner has run one", keys_by_node

run_case(run_shard_move)
