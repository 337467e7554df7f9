"""One process of a service with three zones crashes, and spares replace its replicas. Then another zone loses its disks."""
import collections, json, time

from harness import IS_CONTROL, log_event, require_condition, wait_until
from harness.services.scripted import (
    destroy_nodes, edit_directory, find_leader, instances_by_service, nodes, partition_nodes, recover_instance, run_case, run_cli, send_to_instance,
    set_up_case, start_cli, start_cluster, stop_nodes)

set_up_case()
ZONES, NODE_COUNT = "abc", 6

def get_zone(node_name):
    return ZONES[(int(node_name.split("-")[1]) - 1) % len(ZONES)]

def list_voters():
    """Returns the voters of each instance, as its leader reports them."""
    statuses = json.loads(run_cli("nodes", "--json", "--timeout", "1s").stdout)
    return {replica["instance"]: sorted(member["node"] for member in replica.get("members", ()) if member.get("voter"))
            for status in statuses for replica in status.get("result", {}).get("replicas") or () if replica.get("leader") == status["node"]}

def run_zone_loss():
    start_cluster({"payments": {"node_count": NODE_COUNT, "instances": 12, "zones": ZONES}})
    instances = instances_by_service["payments"]
    has_distinct_zones = lambda names: len(set(map(get_zone, names))) == len(names) == 3
    have_all_voters = lambda predicate: len(voters := list_voters()) == len(instances) and all(map(predicate, voters.values()))
    require_condition(wait_until(lambda: have_all_voters(has_distinct_zones), 30), "every instance has one voter per zone")
    time.sleep(3)
    stop_nodes(["payments-1"])
    if IS_CONTROL:  # The placement function replaces a node that has left the directory. Trigger: the list of spares does instead.
        edit_directory(lambda directory: directory["instances"].pop(0))
    require_condition(wait_until(lambda: have_all_voters(lambda names: len(names) == 3 and "payments-1" not in names), 60, 0.5), "payments-1 is replaced")
    wait_until(lambda: have_all_voters(has_distinct_zones), 8, 0.5)
    time.sleep(2)
    majorities = collections.defaultdict(list)
    for instance, names in sorted(list_voters().items()):
        zone, voter_count = collections.Counter(map(get_zone, names)).most_common(1)[0]
        log_event(instance, [f"{name} ({get_zone(name)})" for name in names], "MAJORITY IN ONE ZONE" * (voter_count > 1))
        if voter_count > 1:
            majorities[zone].append(instance)
    lost_zone = max("bc", key=lambda zone: len(majorities[zone]))
    lost_names = [name for name in nodes if get_zone(name) == lost_zone]
    partition_nodes(lost_names)
    time.sleep(6)
    confirmed = []
    for instance in instances:
        node = wait_until(lambda: find_leader(instance), 3)
        if node and "value" in node.send_command("execute", 2, instance=instance, statement="INSERT INTO effects VALUES ('row', 'update', '')"):
            confirmed.append(instance)
    destroy_nodes(lost_names)
    log_event(f"zone {lost_zone} was partitioned and is destroyed; {len(confirmed)} instances confirmed a row in between")
    wait_until(lambda: all(map(find_leader, instances)), 6)
    stopped = [instance for instance in instances if not find_leader(instance)]
    for process in [start_cli("force", instance, "--yes", "--timeout", "1s") for instance in stopped]:
        process.communicate()
    lost_rows = []
    for instance in confirmed:
        if not wait_until(lambda: find_leader(instance), 3):
            recover_instance(instance, "--timeout", "1s")
        if not send_to_instance(instance, "select", statement="SELECT token FROM effects"):
            lost_rows.append(instance)
    return {"without a majority": [], "confirmed row lost": []}, {"without a majority": stopped, "confirmed row lost": lost_rows}

run_case(run_zone_loss)
