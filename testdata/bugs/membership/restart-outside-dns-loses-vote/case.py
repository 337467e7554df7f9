"""A follower gets SIGTERM while its own DNS answer omits it, and returns just after another follower has crashed.
CONTROL=1 keeps it in that answer."""
import signal, time

from harness import IS_CONTROL, log_event
from harness.services.tls_nodes import dns_records, log_cli_output, measure_commit_delay, run_case, set_up_case, start_dns_payments, wait_for_leader

set_up_case()

def run_restart():
    nodes, leader = start_dns_payments()
    restarted, crashed = [node for node in nodes if node is not leader]
    if not IS_CONTROL:
        dns_records["payments", restarted.address] = [leader, crashed]
    time.sleep(8)
    log_event(f"exit status after SIGTERM={restarted.stop_process(signal.SIGTERM)}; members={wait_for_leader(nodes).list_replicas()[0]['members']}")
    dns_records.pop(("payments", restarted.address), None)
    crashed.stop_process()
    restarted.start_process()
    commit_delay = measure_commit_delay(nodes, "during", 45)
    log_cli_output("status")
    return (commit_delay is not None and commit_delay < 10, "a commit within 2 s (10 s are accepted) while two of three nodes run",
            "no commit within 45 s" if commit_delay is None else f"a commit after {commit_delay} s")

run_case(run_restart)
