"""The rows of payments-1 and payments-2 are wrong, and both are restored as docs/recovery.md says: stop all nodes, move the files of the
instance away on each, empty PATH.replicas, and copy the backup. That deletes two replicas of the intact payments-3. Its own node was
stopped first, so the remaining replica lacks confirmed commits.

CONTROL=1 deletes only the files of the two restored instances. The case does the same if docs/recovery.md no longer has EMPTYING_STEP."""
import signal

from harness import IS_CONTROL, log_event, require_condition, wait_until
from harness.build import CHECKOUT
from harness.processes import run_shell
from harness.services.scripted import (
    find_leader, list_nodes, nodes, recover_instance, restore_backup, run_case, run_cli, send_to_instance, set_up_case, start_cluster, start_nodes,
    stop_nodes, wait_until_healthy)

set_up_case()
EMPTYING_STEP = "On a node that had replicas, empty the directory `PATH.replicas` first. Once the other nodes"
RESTORED_NAMES, ROW_COUNT = ["payments-1", "payments-2"], 20

def is_emptying_documented():
    return EMPTYING_STEP in (CHECKOUT / "docs/recovery.md").read_text()

def run_restores():
    start_cluster({"booking": {"node_count": 1}, "payments": {"node_count": 3}})
    for name in RESTORED_NAMES:
        run_cli("backup", "--database", nodes[name].get_database_path(name), name + ".backup").check_returncode()
    stop_nodes(["payments-3"], signal.SIGTERM)
    for index in range(ROW_COUNT):
        send_to_instance("payments-3", "execute", statement=f"INSERT INTO effects VALUES ('{index}', 'update', '')")
    stop_nodes(RESTORED_NAMES, signal.SIGTERM)
    for name in RESTORED_NAMES:
        run_shell(f"rm -f payments-*/{name}.db payments-*/{name}.db-* payments-*/*.replicas/{name}.db*")
        if not IS_CONTROL and is_emptying_documented():  # Trigger.
            run_shell(f"rm -r {name}/{name}.db.replicas/*")
        restore_backup(name + ".backup", name, name)
    require_condition(start_nodes(list_nodes("payments")), "the nodes start")
    wait_until(lambda: find_leader("payments-3"), 8)
    if 'callkernel force payments-3' in run_cli("status", is_printed=True).stdout:
        run_cli("force", "payments-3", "--yes", is_printed=True)
    for name in RESTORED_NAMES:
        recover_instance(name, "--timeout", "1s", timeout=15)
    if not wait_until_healthy(8):
        log_event("recover payments-3:", recover_instance("payments-3", "--timeout", "1s", timeout=15))
    run_cli("status", is_printed=True)
    return {"row_count": ROW_COUNT}, {"row_count": len(send_to_instance("payments-3", "select", statement="SELECT token FROM effects"))}

run_case(run_restores)
