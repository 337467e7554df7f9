import collections, time

from harness import wait_or_raise
from harness.services.workflow import run_case, set_up_case

set_up_case()
BOOKING_COUNT = 30


def execute_case(cluster):
    cluster.set_flag("refund-outage")
    for index in range(BOOKING_COUNT):
        cluster.require_state(cluster.submit_booking(f"b{index}"), "failed")
    time.sleep(3)
    cluster.set_flag("refund-outage", False)

    def count_results():
        return collections.Counter(effect for rows in cluster.read_rows("booking").values() for _, effect in rows)
    wait_or_raise(lambda: sum(count_results().values()) == BOOKING_COUNT, 30, "the results of all refunds")
    return {"refund done": BOOKING_COUNT}, dict(count_results())


run_case(execute_case, instance_count=3)
