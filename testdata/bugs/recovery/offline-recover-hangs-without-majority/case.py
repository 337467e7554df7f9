"""The other nodes of a service that uses Open stop while `recover --database` waits for a peer. CONTROL=1 keeps them running."""
import signal, time

from harness import IS_CONTROL, log_event, require_condition, wait_until
from harness.services.scripted import make_call, nodes, run_case, set_up_case, start_cli, start_cluster, stop_nodes, wait_for_final_state

set_up_case()

def run_recovery():
    start_cluster({"front": {"node_count": 1}, "payments": {"node_count": 3}}, flags=["-open"])
    wait_for_final_state("front-1", make_call("front-1", "payments.charge", {"token": "deposit"}))
    stop_nodes(["payments-1"], signal.SIGTERM), stop_nodes(["front-1"])  # The recovery waits for front-1 until its --timeout of 5 s.
    process = start_cli("recover", "--database", nodes["payments-1"].get_database_path("payments-1"), "--json", "--force", node_name="payments-1")
    time.sleep(2.5)
    require_condition(process.poll() is None, "recover still waits for front-1")
    if not IS_CONTROL:
        stop_nodes(["payments-2", "payments-3"])
    has_exited = wait_until(lambda: process.poll() is not None, 30)
    process.kill()
    log_event("standard error of recover:", repr(process.communicate()[1]))
    return "recover exits within 30 s", "recover exits within 30 s" if has_exited else "recover still runs"

run_case(run_recovery)
