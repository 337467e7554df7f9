"""A release older than b445def9 must be refused beside the current one, and its data must survive the documented upgrade."""
from load import *

UPGRADE_STEP = "stop all nodes of its service"
os.environ["CALLKERNEL_REQUIRE_INIT"] = "1"
require_init()


def has_logged_upgrade_step(name):
    return UPGRADE_STEP in pathlib.Path(name + ".log").read_text()

def upgrade_all_nodes():
    stop_nodes([name for name, node in nodes.items() if node.is_running()], signal.SIGTERM)
    require_value(start_nodes(list(nodes), "current"), "the upgraded nodes start")
    init_services()
    return wait_until_healthy(60)

def check_refusal(service, upgraded_count, node_count=3, stop_signal=signal.SIGKILL, after_refusal=lambda upgraded_names: {}):
    """Upgrades only upgraded_count nodes of service under load, and then all nodes at once. after_refusal returns further violations."""
    start_outage("card", "the card is declined")
    start_cluster({name: {"node_count": node_count if name == service else 3, "instances": 2} for name in ("booking", "payments")}, "0579392")
    load = Load("booking", max_sleep_ms=3000)
    time.sleep(3)
    upgraded_names = list_nodes(service)[:upgraded_count]
    stop_nodes(upgraded_names, stop_signal)
    require_value(start_nodes(upgraded_names, "current"), "the upgraded nodes start")
    violations = {"no_upgrade_step": not wait_until(lambda: all(map(has_logged_upgrade_step, upgraded_names)), 15)}
    time.sleep(4)
    status = execute_cli("status", is_printed=True)
    violations["status_hides_refusal"] = status.returncode == 0 or UPGRADE_STEP not in execute_cli("nodes").stdout
    violations["upgraded_node_runs_instance"] = any(nodes[name].send_command("list").get("value") for name in upgraded_names)
    violations.update(after_refusal(upgraded_names))
    violations["unhealthy_after_upgrade"] = not upgrade_all_nodes()
    return {}, {**{name: True for name, is_violated in violations.items() if is_violated}, **load.check_calls()}
