"""Three of five nodes lose the files `membership` and `locks`, and restart while the network and DNS show them only each other.
The control keeps `locks`."""
from harness import IS_CONTROL, log_event, require_condition, wait_until
from harness.directory import require_init
from harness.network import partition_hosts, restore_network
from harness.services.tls_nodes import (
    DNS_PAYMENTS, create_nodes, dns_records, find_leader, get_service_id, init_payments, kill_nodes, log_cli_output, run_case, set_up_case, start_nodes,
    wait_until_stable, write_directory)

set_up_case()

def run_partition():
    nodes = dns_records["payments"] = create_nodes("payments", 5)
    require_init(), write_directory([DNS_PAYMENTS], [])
    start_nodes(nodes)
    require_condition(init_payments() == 0, "init succeeds")
    leader = wait_until_stable(nodes)
    leader.get_value("update", Key="before")
    original_id = require_condition(get_service_id(leader), "the service has a deployment id")
    member_names = {member["node"] for member in leader.list_replicas()[0]["members"]}
    members, spares = ([node for node in nodes if (node.name in member_names) == is_member] for is_member in (True, False))
    kill_nodes(members)
    partition_hosts(members, spares)
    for node in members:
        dns_records["payments", node.address] = members
        for file_name in ["membership"] + ([] if IS_CONTROL else ["locks"]):
            (node.data_directory / f"{node.name}.db.replicas" / file_name).unlink()
    start_nodes(members)
    require_condition(wait_until(lambda: all(map(get_service_id, members)), 450), "the restarted nodes have a deployment id")
    log_event(f"original_id={original_id}; id of the restarted nodes={get_service_id(members[0])}")
    restore_network()
    for node in members:
        del dns_records["payments", node.address]
    has_one_id = wait_until(lambda: len(set(map(get_service_id, nodes))) == 1, 20)
    log_cli_output("status")
    log_event(f"View={(leader := find_leader(nodes)) and leader.list_keys()}")
    return has_one_id, "one deployment id after the partition", {node.name: get_service_id(node) for node in nodes}

run_case(run_partition)
