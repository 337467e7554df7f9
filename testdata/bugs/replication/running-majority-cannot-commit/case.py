"""One follower is down until it is demoted, the other one crashes, and the first returns. The instance must wait for the crashed
one, which could otherwise return rolled back and unnoticed (docs/guarantees.md). CONTROL=1 shortens the downtime to 5 s."""
import time

from harness import IS_CONTROL, require_condition
from harness.services.tls_nodes import (
    LISTED_PAYMENTS, check_wait_until, create_nodes, measure_commit_delay, run_case, set_up_case, start_nodes, wait_until_stable, write_directory)

set_up_case()

def run_crashes():
    nodes = create_nodes("payments", 3)
    write_directory([LISTED_PAYMENTS], nodes)
    start_nodes(nodes)
    leader = wait_until_stable(nodes)
    first_follower, second_follower = [node for node in nodes if node is not leader]
    first_follower.stop_process()
    time.sleep(5 if IS_CONTROL else 70)
    require_condition(measure_commit_delay(nodes, "before", 10) is not None, "two nodes commit")
    second_follower.stop_process()
    first_follower.start_process()
    if IS_CONTROL:  # `callkernel status` exits with 0 only while all nodes run.
        has_committed = measure_commit_delay(nodes, "during", 10) is not None
        return has_committed, "a commit within 10 s", f"has_committed={has_committed}"
    return check_wait_until(nodes, second_follower.start_process, "Start each with its disk", ["before"], 45)

run_case(run_crashes)
