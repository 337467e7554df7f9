"""Nine nodes are in three zones. Two processes of zone a crash, and its third node keeps running."""
import json, os, time

from harness import IS_CONTROL, log_event, require_condition, wait_until
from harness.services.scripted import run_case, run_cli, set_up_case, start_cluster, stop_nodes

set_up_case()
ZONES, CRASHED_NAMES = "abc", ["payments-1", "payments-4"]

def get_zone(node_name):
    return ZONES[(int(node_name.split("-")[1]) - 1) % len(ZONES)]

def list_voters():
    """Returns the voters of each instance, as its leader reports them."""
    statuses = json.loads(run_cli("nodes", "--json", "--timeout", "1s").stdout)
    return {replica["instance"]: sorted(member["node"] for member in replica.get("members", ()) if member.get("voter"))
            for status in statuses for replica in status.get("result", {}).get("replicas") or () if replica.get("leader") == status["node"]}

def run_crashes():
    start_cluster({"payments": {"node_count": 9, "instances": 18, "zones": ZONES}})
    has_distinct_zones = lambda names: len(set(map(get_zone, names))) == len(names) == 3
    have_all_voters = lambda predicate: len(voters := list_voters()) == 18 and all(map(predicate, voters.values()))
    require_condition(wait_until(lambda: have_all_voters(has_distinct_zones), 30), "every instance has one voter per zone")
    time.sleep(3)
    crashed_names = CRASHED_NAMES[:1] if IS_CONTROL else CRASHED_NAMES  # Trigger.
    stop_nodes(crashed_names)
    require_condition(wait_until(lambda: have_all_voters(lambda names: len(names) == 3 and not set(crashed_names) & set(names)), 100, 0.5), "the nodes are replaced")
    log_event("the nodes are replaced")
    wait_until(lambda: have_all_voters(has_distinct_zones), int(os.environ.get("WAIT_SECONDS", "8")), 0.5)
    majorities = {instance: names for instance, names in sorted(list_voters().items()) if len(set(map(get_zone, names))) < 3}
    return {"majority in one zone": {}}, {"majority in one zone": majorities}

run_case(run_crashes)
