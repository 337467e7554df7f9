"""Watches a parent that starts three children and reports its progress before each Child.Wait. CONTROL=1 does not kill its leader."""
import itertools, time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, report_verdict, wait_until
from harness.services.call_trees import Cluster, set_up_case

set_up_case()

with Cluster() as cluster, ThreadPoolExecutor(1) as pool:
    def get_status():
        return cluster.send_operation("front-0", "status", 10000, id=call_id)["statuses"][0]

    time.sleep(8)  # The instances move to their placed nodes, which would replay the handler too.
    children = [{"name": f"c1/{index}", "method": "front.long", "routing_key": "key1", "sleep_ms": sleep_ms} for index, sleep_ms in enumerate([300, 600, 6000])]
    request = {"name": "c1", "method": "ledger.long", "routing_key": "key1", "children": children, "reports_waits": True}
    call_id = cluster.send_operation("front-0", "submit", 10000, key="c1", request=request)["id"]
    watch = pool.submit(cluster.send_operation, "front-0", "watch", 60000, id=call_id)
    assert wait_until(lambda: get_status()["progress"] == "1.2", 10)
    if not IS_CONTROL:
        cluster.kill_node(cluster.get_leaders()[get_status()["callee"]])
    texts = [text for text, _ in itertools.groupby(status["progress"] for status in watch.result()["statuses"])]
report_verdict(texts == sorted(texts), f"{sorted(set(texts))}", f"{texts}")
