"""Two nodes of a service with the latest database format are replaced by empty nodes of b445def9. The third stops once every node is ready."""
import contextlib, http.client, os, shutil, signal, time

from harness import IS_CONTROL, log_event, require_condition, wait_until
from harness.services.scripted import (
    make_call, nodes, run_case, run_cli, set_up_case, start_cluster, start_nodes, stop_nodes, wait_for_final_state, wait_until_healthy)

set_up_case(old_revision="b445def9")

def is_ready(node):
    with contextlib.suppress(OSError), contextlib.closing(http.client.HTTPConnection(node.host.address, 7100, timeout=2)) as connection:
        connection.request("GET", "/readyz")
        return connection.getresponse().status == 200

def run_rollback():
    require_condition(os.path.exists("bin/service-b445def9"), "release b445def9 is built")
    start_cluster({"booking": {"node_count": 1, "replicas": 1}, "payments": {"node_count": 3, "instances": 3}})
    time.sleep(3)
    for name in ("payments-3", "payments-2"):
        stop_nodes([name], signal.SIGTERM), shutil.rmtree(name)
        # Trigger: the replacement cannot read the format of the databases.
        has_started = start_nodes([name], "current" if IS_CONTROL else "b445def9")
        time.sleep(5)
        if not (has_started and wait_until_healthy(15) and wait_until(lambda: all(map(is_ready, nodes.values())), 10)):
            require_condition(not IS_CONTROL, "the replacement becomes ready")
            return "the rollout stops", "the rollout stops"
        log_event(f"{name} is replaced; status exits with 0, and /readyz is 200 on every node")
    log_event("exit code of payments-1 after Shutdown:", stop_nodes(["payments-1"], signal.SIGTERM))
    state = wait_for_final_state("booking-1", make_call("booking-1", "payments.charge", {"token": "deposit"}), 12)["state"]
    run_cli("status", is_printed=True)
    return "done", state

run_case(run_rollback)
