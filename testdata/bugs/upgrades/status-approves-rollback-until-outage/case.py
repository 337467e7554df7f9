"""An upgraded service is rolled back by the steps of "Restart or deploy", which wait for `callkernel status` after each node."""
from cluster import *

def restart_node(name, version):
    stop_nodes([name], signal.SIGTERM)
    return start_nodes([name], version) and wait_until_healthy(12)

def run_rollback():
    start_cluster({"booking": {"node_count": 1, "replicas": 1}, "payments": {"node_count": 3, "instances": 3}}, "b445def9")
    init_services()
    for name in list_nodes("payments"):
        require_value(restart_node(name, "current"), "the upgrade succeeds")
    require_value(wait_until(lambda: '"database_format":8' in pathlib.Path("payments-1/payments-1.db.replicas/membership").read_text(), 15), "the format rises")
    for instance in instances_by_service["payments"]:
        send_to_instance(instance, "execute", statement="INSERT INTO effects VALUES ('', '', '')")
    time.sleep(3)
    for name in list_nodes("payments")[:2]:
        # Trigger: the release cannot read the databases. The delay exceeds the 3 s after which a node reports a service-wide cause.
        if not (restart_node(name, "current" if IS_CONTROL else "b445def9") and not time.sleep(4) and wait_until_healthy(8)):
            require_value(not IS_CONTROL, "status exits with 0")
            execute_cli("status", is_printed=True)
            return "the rollback stops", "the rollback stops"
        execute_cli("status", is_printed=True)
    execute_cli("nodes", is_printed=True)
    stop_nodes(["payments-3"], signal.SIGTERM)
    state = wait_for_final_state("booking-1", make_call("booking-1", "payments.charge", {"token": "deposit"}), 10)["state"]
    execute_cli("status", is_printed=True)
    return "done", state

run_case(run_rollback)
