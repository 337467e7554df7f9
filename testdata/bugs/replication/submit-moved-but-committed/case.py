"""Calls SubmitAndWait with a 1 s context while some connections within the service are reset. Each key is submitted once.

CONTROL=1 resets nothing.
"""
import itertools, random, threading, time
from collections import Counter

from harness import IS_CONTROL, report_verdict
from harness.network import restore_network
from harness.services.call_trees import Cluster, set_up_case

set_up_case()
codes, numbers, has_ended = {}, itertools.count(), threading.Event()


def submit_calls():
    time.sleep(random.random())
    while not has_ended.is_set():
        name = f"c{next(numbers)}"
        request = {"name": name, "method": "ledger.long", "routing_key": name, "sleep_ms": 1500}
        codes[name] = cluster.send_operation(random.choice(nodes), "submit_and_wait", 1000, timeout=30, key=name, request=request).get("code", "ok")


with Cluster() as cluster:
    nodes, threads = cluster.list_nodes("front"), [threading.Thread(target=submit_calls, daemon=True) for _ in range(200)]
    for thread in threads:
        thread.start()
    for round_number in range(1, 11):
        time.sleep(2)
        if not IS_CONTROL:
            cluster.block_links(nodes, nodes, "ip protocol tcp numgen random mod 100 lt 2 reject with tcp reset", False)
        time.sleep(2)
        restore_network()
        if list(codes.values()).count("moved") >= 30:
            break
    has_ended.set()
    for thread in threads:
        thread.join()
    time.sleep(5)
    effects = {row[1] for instance, node in cluster.get_leaders().items() if instance.startswith("ledger")
               for row in cluster.send_operation(node, "dump", instance=instance)["rows"] if row[0] == "effect"}
wrong_names = [name for name, code in codes.items() if code == "moved" and name in effects]
print(f"rounds={round_number} answers={dict(Counter(codes.values()))}")
report_verdict(not wrong_names, '0 calls take effect after their only submission returned ErrMoved ("The operation committed nothing")',
               f"{len(wrong_names)} {wrong_names[:5]}")
