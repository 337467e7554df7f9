"""Upgrades a fleet from OLD_RELEASE, by default b445def9, node by node, under load and faults. SEED selects the order of the services, and the faults.

front is a single copy from Open, booking has an instance count, and payments has replicated nodes from Open. booking is rolled back halfway.
The other two are upgraded completely with KeepOldFormats, and rolled back then."""
import os, random, signal, time

from harness import log_event, require_condition, wait_until
from harness.processes import read_log
from harness.services.scripted import (
    define_cluster, init_services, launch_nodes, list_nodes, nodes, run_case, run_cli, select_rows, set_up_case, start_nodes, start_outage,
    stop_nodes, wait_until_healthy, wait_until_serving)
from harness.services.scripted.load import Load

OLD_RELEASE, KEEP_FLAG = os.environ.get("OLD_RELEASE", "b445def9"), "-keep-old-formats"
OLD_FORMAT = {"b445def9": 7, "6209476b": 8}[OLD_RELEASE]
set_up_case(old_revision=OLD_RELEASE)
seed = int(os.environ.get("SEED", random.randrange(1 << 32)))
choices, violations = random.Random(seed), {}

def is_healthy():
    """Accepts a node that is reported as slow. Two pauses cause that, and on a busy host it lasts for up to 10 minutes."""
    status = run_cli("status")
    node_problems = [line for line in status.stdout.splitlines() if line.startswith("Node ")]
    return status.returncode == 0 or (status.returncode == 6 and " 0 with problems, 0 without an answer" in status.stdout and
                                      bool(node_problems) and all("The node is slow" in problem for problem in node_problems))

def require_health(description):
    if not wait_until(lambda: all(is_healthy() and not time.sleep(0.2) for _ in range(3)), 60, 0.3):
        run_cli("status", is_printed=True)
        violations[f"unhealthy after {description}"] = 1

def restart_node(name, version, keeps_old_formats=False):
    node = nodes[name]
    stop_nodes([name], choices.choice([signal.SIGTERM, signal.SIGKILL]))
    node.flags = [flag for flag in node.flags if flag != KEEP_FLAG] + [KEEP_FLAG] * keeps_old_formats
    if not start_nodes([name], version):
        violations[f"{name} does not start with {version}"] = read_log(name).splitlines()[-1][:300]
    require_health(f"the start of {name} with {version}")
    log_event(name, "runs", version, *node.flags)

def inject_fault():
    node, is_pause = nodes[choices.choice(list(nodes))], choices.random() < 0.5
    if is_pause:
        node.process.send_signal(signal.SIGSTOP), time.sleep(2), node.process.send_signal(signal.SIGCONT)
    else:
        stop_nodes([node.name]), time.sleep(1), start_nodes([node.name])
    require_health(f"the {'pause' if is_pause else 'crash'} of {node.name}")

def roll_nodes(names, version, keeps_old_formats=False):
    for name in names:
        if not violations:
            restart_node(name, version, keeps_old_formats), inject_fault()

def check_formats(service, expected):
    list_formats = lambda: {row[0] for row in select_rows(service, "SELECT version FROM callkernel_meta")}
    if not violations and not wait_until(lambda: list_formats() == {expected}, 15):
        violations[f"{service} lacks format {expected}"] = list_formats()

def upgrade_service(service):
    names = list_nodes(service)
    init_services(service)
    first_names = names[:2] if service == "booking" else names
    roll_nodes(first_names, "current", keeps_old_formats=first_names == names)
    check_formats(service, OLD_FORMAT)
    roll_nodes(first_names, OLD_RELEASE)
    roll_nodes(choices.sample(names, len(names)), "current")
    check_formats(service, 9)

def run_upgrade():
    start_outage("card", "the card is declined")
    services = {"front": {"node_count": 1, "replicas": 1}, "booking": {"node_count": 3, "instances": 3}, "payments": {"node_count": 3}}
    define_cluster(services, OLD_RELEASE)
    for name in list_nodes("front") + list_nodes("payments"):
        nodes[name].flags.append("-open")
    launch_nodes(list(nodes))
    if OLD_FORMAT >= 8:  # Only `init` creates a service.
        require_condition(run_cli("init", "--all", version=OLD_RELEASE).returncode == 0, "init succeeds")
    require_condition(wait_until_serving(list(nodes)) and wait_until_healthy(), "the cluster starts")
    loads = [Load("booking", thread_count=4), Load("front", uses_submit=False, thread_count=2, token_prefix="f")]
    time.sleep(5)
    order = choices.sample(list(services), len(services))
    log_event(f"SEED={seed}", *order)
    for service in order:
        upgrade_service(service)
    if not violations:
        for load in loads:
            load.stop_load()
            while load.execute_action(float("inf")):
                pass
        for load in loads:
            violations.update({f"{load.caller_service}: {name}": count for name, count in load.check_calls().items()})
    return {}, violations

run_case(run_upgrade)
