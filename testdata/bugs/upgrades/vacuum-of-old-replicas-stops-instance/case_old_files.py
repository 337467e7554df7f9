"""All nodes of 0579392 shut down cleanly, another program runs VACUUM on each node's file, and all nodes start upgraded. The instance must
run with its row, if necessary after the `callkernel force` that `status` advises. The control omits the VACUUM."""
import contextlib, signal, sqlite3

from harness import IS_CONTROL, require_condition, wait_until
from harness.services.scripted import (
    count_effects, find_leader, init_services, nodes, run_case, run_cli, send_to_instance, set_up_case, start_cluster, start_nodes, stop_nodes)

set_up_case(old_revision="0579392")
INSTANCE = "payments.0"

def run_vacuum():
    start_cluster({"payments": {"node_count": 3, "instances": 1}}, "0579392")
    send_to_instance(INSTANCE, "execute", statement="INSERT INTO effects VALUES ('token', 'charge', '')")
    stop_nodes(list(nodes), signal.SIGTERM)
    for node in [] if IS_CONTROL else nodes.values():
        with contextlib.closing(sqlite3.connect(node.get_database_path(INSTANCE))) as connection:
            connection.executescript("VACUUM")
    require_condition(start_nodes(list(nodes), "current"), "the upgraded nodes start")
    init_services()
    advises_force = lambda: "as VACUUM does" in run_cli("status").stdout
    if wait_until(lambda: find_leader(INSTANCE) or advises_force(), 30) and not find_leader(INSTANCE):
        run_cli("force", INSTANCE, "--yes", "--timeout", "15s", is_printed=True)
    is_running = wait_until(lambda: find_leader(INSTANCE), 30)
    run_cli("status", is_printed=True)
    return {"charge:token": 1}, dict(count_effects("payments")) if is_running else "no node runs the instance"

run_case(run_vacuum)
