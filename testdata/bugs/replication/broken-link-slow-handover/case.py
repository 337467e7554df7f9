"""Drops the packets between two busy nodes of one service, and measures when the first instance moves. CONTROL=1 uses two services."""
import itertools, statistics, threading, time

from harness import IS_CONTROL, report_verdict, wait_until
from harness.network import restore_network
from harness.services.call_trees import Cluster, set_up_case

set_up_case()
PEER = "ledger-0" if IS_CONTROL else "front-2"
numbers = itertools.count()


def submit_calls(node):
    while True:
        name = f"c{next(numbers)}"
        cluster.send_operation(node, "submit_and_wait", 100, key=name, request={"name": name, "method": "ledger.short", "routing_key": name + "k"})
        time.sleep(0.02)


with Cluster() as cluster:
    for node in cluster.list_nodes("front") * 2:
        threading.Thread(target=submit_calls, args=(node,), daemon=True).start()
    durations = []
    for _ in range(3):
        assert wait_until(lambda: {"front-0", PEER} & set(cluster.get_leaders().values()), 60)
        time.sleep(5)
        instances = [instance for instance, node in cluster.get_leaders().items() if node in ("front-0", PEER)]
        cluster.block_links(["front-0"], [PEER])
        start = time.time()
        wait_until(lambda: any(node not in ("front-0", PEER) for instance, node in cluster.get_leaders().items() if instance in instances), 30)
        durations.append(round(time.time() - start, 1))
        restore_network()
        time.sleep(3)
report_verdict(statistics.median(durations) <= 2.5, "a handover after about 1 s (the limit of this script is a median of 2.5 s)",
               f"after {durations} s")
