"""A short handler uses Method.Submit and then fails. 12 bookings run one at a time, and then 64 at once. The control uses Method.Call."""
import collections, concurrent.futures, os, time

from harness import IS_CONTROL, report_result
from harness.services.gateway import Cluster, set_up_case

set_up_case()

with Cluster(instance_count=3) as cluster:
    def book_order(order_id):
        return cluster.run_operation("node-1", "book", id=order_id, function="Call" if IS_CONTROL else "Submit")

    cluster.start_nodes()
    sequential_ids = [f"sequential-{index}" for index in range(12)]
    print(dict(collections.Counter(book_order(order_id)["error"] for order_id in sequential_ids)))
    time.sleep(1)
    charge_count = sum(cluster.count_effects(order_id) for order_id in sequential_ids)
    # Each round repeats the same 64 idempotency keys, and waits for at most 20 s.
    for round_index in range(int(os.environ.get("ROUND_COUNT", 1))):
        with concurrent.futures.ThreadPoolExecutor(64) as executor:
            replies = list(executor.map(book_order, [f"concurrent-{index}" for index in range(64)]))
        open_count = sum(reply["code"] != "no_truck" for reply in replies)
        print(f"round {round_index + 1}: {open_count} of 64 bookings have no outcome")
template = "{} failed bookings were charged; {} bookings have no outcome"
report_result(template.format(0, 0), template.format(charge_count, open_count))
