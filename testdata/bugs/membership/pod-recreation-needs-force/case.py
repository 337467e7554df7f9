"""One follower's host falls silent. 5 s later the other follower calls Shutdown, and starts again with its disk and an empty /dev/shm,
as a recreated pod does. CONTROL=1 calls ShutdownForRestart instead."""
import signal, time

from harness import IS_CONTROL, log_event
from harness.services.tls_nodes import check_commit_without_force, isolate_node, run_case, set_up_case, start_dns_payments

set_up_case()

def run_pod_recreation():
    nodes, leader = start_dns_payments()
    silent, recreated = [node for node in nodes if node is not leader]
    isolate_node(silent), silent.stop_process()
    time.sleep(5)
    if IS_CONTROL:
        recreated.get_value("shutdown_for_restart", 30)
    log_event(f"{recreated.name} exited with {recreated.stop_process(signal.SIGTERM)}: {recreated.read_last_log_line()}")
    recreated.clear_shared_memory(), recreated.start_process()
    return check_commit_without_force(nodes)

run_case(run_pod_recreation)
