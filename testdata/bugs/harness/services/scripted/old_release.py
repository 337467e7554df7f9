"""A release older than b445def9 must be refused beside the current one, and its data must survive the documented upgrade."""
import signal, time

from harness import require_condition, wait_until
from harness.processes import read_log
from harness.services.scripted import (
    init_services, list_nodes, nodes, run_cli, select_rows, start_cluster, start_nodes, start_outage, stop_nodes, wait_until_healthy)
from harness.services.scripted.load import Load

UPGRADE_STEP = "stop all nodes of its service"


def has_logged_upgrade_step(name):
    return UPGRADE_STEP in read_log(name)

def start_old_fleet(node_counts):
    start_outage("card", "the card is declined")
    start_cluster({service: {"node_count": count, "instances": 2} for service, count in node_counts.items()}, "0579392")
    load = Load("booking", max_sleep_ms=3000)
    time.sleep(3)
    return load

def finish_upgrade(load, violations):
    """Upgrades all nodes at once. Returns the expected and the actual violations."""
    stop_nodes([name for name, node in nodes.items() if node.is_running()], signal.SIGTERM)
    require_condition(start_nodes(list(nodes), "current"), "the upgraded nodes start")
    init_services()
    violations["unhealthy_after_upgrade"] = not wait_until_healthy(60)
    return {}, {**{name: True for name, is_violated in violations.items() if is_violated}, **load.check_calls()}

def check_peer_refusal(service):
    """Upgrades all nodes of service under load. Its calls to and from the other service must wait until that is upgraded too."""
    load = start_old_fleet({"booking": 3, "payments": 3})
    stop_nodes(list_nodes(service))
    require_condition(start_nodes(list_nodes(service), "current"), "the upgraded nodes start")
    init_services(service)
    violations = {"no_upgrade_step": not wait_until(lambda: any(map(has_logged_upgrade_step, list_nodes(service))), 15)}
    hold_counts = [select_rows("payments", "SELECT count(*) FROM effects") for _ in range(2) if not time.sleep(2)]
    violations["call_crosses_releases"] = hold_counts[0] != hold_counts[1]
    return finish_upgrade(load, violations)

def check_refusal(service, upgraded_count, node_count=3, stop_signal=signal.SIGKILL, after_refusal=lambda upgraded_names: {}):
    """Upgrades only upgraded_count nodes of service under load, and then all nodes at once. after_refusal returns further violations."""
    load = start_old_fleet({"booking": 3, "payments": 3, service: node_count})
    upgraded_names = list_nodes(service)[:upgraded_count]
    stop_nodes(upgraded_names, stop_signal)
    require_condition(start_nodes(upgraded_names, "current"), "the upgraded nodes start")
    violations = {"no_upgrade_step": not wait_until(lambda: all(map(has_logged_upgrade_step, upgraded_names)), 15)}
    time.sleep(4)
    status = run_cli("status", is_printed=True)
    violations["status_hides_refusal"] = status.returncode == 0 or UPGRADE_STEP not in run_cli("nodes").stdout
    violations["upgraded_node_runs_instance"] = any(nodes[name].send_command("list").get("value") for name in upgraded_names)
    violations.update(after_refusal(upgraded_names))
    return finish_upgrade(load, violations)
