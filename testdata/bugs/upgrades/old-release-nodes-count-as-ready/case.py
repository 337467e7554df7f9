"""Two nodes of a service with database format 8 are replaced by empty nodes of b445def9. The third stops once every node is ready."""
from cluster import *

def is_ready(node):
    with contextlib.suppress(OSError), contextlib.closing(http.client.HTTPConnection(node.host, 7100, timeout=2)) as connection:
        connection.request("GET", "/readyz")
        return connection.getresponse().status == 200

def run_rollback():
    require_value(os.path.exists("bin/b445def9/node"), "release b445def9 is built")
    start_cluster({"booking": {"node_count": 1, "replicas": 1}, "payments": {"node_count": 3, "instances": 3}})
    time.sleep(3)
    for name in ("payments-3", "payments-2"):
        stop_nodes([name], signal.SIGTERM), shutil.rmtree(name)
        # Trigger: the replacement cannot read the format of the databases.
        has_started = start_nodes([name], "current" if IS_CONTROL else "b445def9")
        time.sleep(5)
        if not (has_started and wait_until_healthy(15) and wait_until(lambda: all(map(is_ready, nodes.values())), 10)):
            require_value(not IS_CONTROL, "the replacement becomes ready")
            return "the rollout stops", "the rollout stops"
        print_progress(f"{name} is replaced; status exits with 0, and /readyz is 200 on every node")
    print_progress("exit code of payments-1 after Shutdown:", stop_nodes(["payments-1"], signal.SIGTERM))
    state = wait_for_final_state("booking-1", make_call("booking-1", "payments.charge", {"token": "deposit"}), 12)["state"]
    execute_cli("status", is_printed=True)
    return "done", state

run_case(run_rollback)
