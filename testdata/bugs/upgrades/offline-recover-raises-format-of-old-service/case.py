"""The current CLI recovers the backups of a replicated service whose nodes all run b445def9."""
from harness import IS_CONTROL, require_condition
from harness.processes import read_log
from harness.services import list_sources
from harness.services.scripted import (
    destroy_nodes, list_nodes, make_call, nodes, restore_backup, run_case, run_cli, set_up_case, start_cluster, start_nodes, wait_for_final_state)

set_up_case(old_revision="b445def9", extensions=list_sources("scripted", "charging_handlers.go"))

def run_recovery():
    start_cluster({"booking": {"node_count": 1, "replicas": 1}, "payments": {"node_count": 3, "version": "b445def9"}})
    names = list_nodes("payments")
    for name in names:
        run_cli("backup", "--database", nodes[name].get_database_path(name), name + ".backup").check_returncode()
    destroy_nodes(names)
    for name in names:
        restore_backup(name + ".backup", name, name)
        arguments = ["recover", "--database", nodes[name].get_database_path(name), "--force", "--timeout", "1s"]
        # Trigger: the CLI is upgraded before the service. If it refuses, that of b445def9 is used.
        versions = ["b445def9"] if IS_CONTROL else ["current", "b445def9"]
        require_condition(any("can be started" in run_cli(*arguments, version=version, node_name=name).stdout for version in versions), "the recovery ends")
    start_nodes(names)
    state = wait_for_final_state("booking-1", make_call("booking-1", "payments.charge", {"token": "deposit"}), 12)["state"]
    print(read_log("payments-1").splitlines()[-1])
    return "done", state

run_case(run_recovery)
