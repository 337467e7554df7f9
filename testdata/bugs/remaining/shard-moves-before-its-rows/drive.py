"""Both owners get a directory that moves a shard, and nobody has copied its rows. The control follows the three steps of the procedure."""
from cluster import *

def run_shard_move():
    (old_owner, new_owner), booking = create_nodes("payments", 2), Node("booking-1")
    services = [{"name": "payments", "replicas": 1}]
    write_directory(services, all_nodes, shards_by_node={old_owner: "0-1022", new_owner: "1023"})
    start_nodes(all_nodes)
    booking.get_value("submit_and_wait", 60, Key="first", RoutingKey="account-1")
    require_condition(old_owner.list_keys() == ["first"], "the old owner has the row of account-1")
    write_directory(services, all_nodes, shards_by_node={old_owner: "1023", new_owner: "0-1022"})
    old_owner.get_value("reload_directory")
    if IS_CONTROL:
        new_owner.get_value("update", Key="first")
    new_owner.get_value("reload_directory"), booking.get_value("reload_directory")
    response = booking.send_command("submit_and_wait", 60, Key="second", RoutingKey="account-1")
    log_cli_output("status")
    keys = new_owner.list_keys()
    return "value" not in response or "first" in keys, "the new owner runs no call for account-1 without the row first", f"View={keys}"

run_case(run_shard_move)
