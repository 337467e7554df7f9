"""The rows of payments-1 and payments-2 are wrong, and both are restored as docs/recovery.md says: stop all nodes, move the files of the
instances away on each, keep PATH.replicas, and run `recover --database`. That refuses without the other nodes, so the intact payments-3
is started. The recovery of payments-1 must then succeed, if necessary with --force.

CONTROL=1 leaves payments-3 stopped. USES_OPEN=0 selects OpenNode. IS_NODE_LOST=1 restores only payments-1, and deletes the disk of payments-2."""
import os, shutil, signal

from harness import IS_CONTROL, log_event, require_condition
from harness.processes import run_shell
from harness.services.scripted import list_nodes, nodes, restore_backup, run_case, run_cli, set_up_case, start_cluster, start_nodes, stop_nodes

set_up_case()
RESTORED_NAMES = ["payments-1"] if os.environ.get("IS_NODE_LOST") == "1" else ["payments-1", "payments-2"]

def recover_database(name, *arguments):
    result = run_cli("recover", "--database", f"{name}/{name}.db", "--timeout", "2s", "--json", *arguments, node_name=name)
    log_event("$ callkernel recover --database", f"{name}/{name}.db", *arguments, f"(exit code {result.returncode})", result.stderr.strip()[:300])
    return '"incarnation"' in result.stdout

def run_restore():
    start_cluster({"booking": {"node_count": 1}, "payments": {"node_count": 3}}, flags=[] if os.environ.get("USES_OPEN") == "0" else ["-open"])
    for name in RESTORED_NAMES:
        run_cli("backup", "--database", f"{name}/{name}.db", name + ".backup").check_returncode()
    stop_nodes(list_nodes("payments"), signal.SIGTERM)
    for name in RESTORED_NAMES:
        run_shell(f"rm -f payments-*/{name}.db payments-*/{name}.db-* payments-*/*.replicas/{name}.db*")
        restore_backup(name + ".backup", name, name)
    if "payments-2" not in RESTORED_NAMES:
        shutil.rmtree("payments-2")
    if not IS_CONTROL:  # Trigger.
        start_nodes(["payments-3"], timeout=2)
        require_condition(nodes["payments-3"].is_running(), "payments-3 runs")
    is_recovered = recover_database("payments-1") or recover_database("payments-1", "--force")
    return {"is_recovered": True}, {"is_recovered": is_recovered}

run_case(run_restore)
