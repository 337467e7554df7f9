"""An upgraded service is rolled back by the steps of "Restart or deploy", which wait for `callkernel status` after each node."""
import pathlib, signal, time

from harness import IS_CONTROL, require_condition, wait_until
from harness.services import list_sources
from harness.services.scripted import (
    init_services, instances_by_service, list_nodes, make_call, run_case, run_cli, send_to_instance, set_up_case, start_cluster, start_nodes, stop_nodes,
    wait_for_final_state, wait_until_healthy)

set_up_case(old_revision="b445def9", extensions=list_sources("scripted", "charging_handlers.go"))

def restart_node(name, version):
    stop_nodes([name], signal.SIGTERM)
    return start_nodes([name], version) and wait_until_healthy(12)

def run_rollback():
    start_cluster({"booking": {"node_count": 1, "replicas": 1}, "payments": {"node_count": 3, "instances": 3}}, "b445def9")
    init_services()
    for name in list_nodes("payments"):
        require_condition(restart_node(name, "current"), "the upgrade succeeds")
    require_condition(wait_until(lambda: '"database_format":9' in pathlib.Path("payments-1/payments-1.db.replicas/membership").read_text(), 15), "the format rises")
    for instance in instances_by_service["payments"]:
        send_to_instance(instance, "execute", statement="INSERT INTO effects VALUES ('', '', '')")
    time.sleep(3)
    for name in list_nodes("payments")[:2]:
        # Trigger: the release cannot read the databases. The delay exceeds the 3 s after which a node reports a service-wide cause.
        if not (restart_node(name, "current" if IS_CONTROL else "b445def9") and not time.sleep(4) and wait_until_healthy(8)):
            require_condition(not IS_CONTROL, "status exits with 0")
            run_cli("status", is_printed=True)
            return "the rollback stops", "the rollback stops"
        run_cli("status", is_printed=True)
    run_cli("nodes", is_printed=True)
    stop_nodes(["payments-3"], signal.SIGTERM)
    state = wait_for_final_state("booking-1", make_call("booking-1", "payments.charge", {"token": "deposit"}), 10)["state"]
    run_cli("status", is_printed=True)
    return "done", state

run_case(run_rollback)
