"""A node of the service front dies, and a new node of the service ledger starts with its IP address, as a new pod can.

DNS drops the front node STALE_SECONDS (0) after its death. The new node starts after REUSE_SECONDS (0.5), or after 20 s with CONTROL=1.
"""
import os, signal, threading, time

from harness import IS_CONTROL, report_verdict
from harness.processes import read_log
from harness.services.call_trees import Cluster, set_up_case

set_up_case()
STALE_SECONDS, REUSE_SECONDS = float(os.environ.get("STALE_SECONDS", 0)), float(os.environ.get("REUSE_SECONDS", 0.5))


def call_front(node, name, wait_ms):
    return cluster.send_operation(node, "submit_and_wait", wait_ms, key=name, request={"name": name, "method": "front.short", "routing_key": name})

def call_front_repeatedly():
    while True:
        call_front("ledger-0", f"c{time.time_ns()}", 500)
        time.sleep(0.02)


with Cluster(node_count=4, uses_dns=True) as cluster:
    ledger_nodes = cluster.list_nodes("ledger")
    threading.Thread(target=call_front_repeatedly, daemon=True).start()
    time.sleep(5)
    cluster.dns_overrides = {(node, "front"): list(map(cluster.get_address, cluster.list_nodes("front"))) for node in ledger_nodes}
    threading.Timer(STALE_SECONDS, cluster.dns_overrides.clear).start()
    cluster.kill_node("front-3")
    cluster.set_listed_nodes([node for node in cluster.nodes if node != "front-3"])
    time.sleep(STALE_SECONDS + 20 if IS_CONTROL else REUSE_SECONDS)
    cluster.nodes[cluster.nodes.index("front-3")], cluster.hosts["ledger-4"] = "ledger-4", cluster.hosts.pop("front-3")
    cluster.set_listed_nodes(list(cluster.nodes))
    cluster.start_node("ledger-4")
    time.sleep(STALE_SECONDS + 20)
    answers = {node: call_front(node, node, 3000) for node in ledger_nodes}
    hung_nodes = [node for node, answer in answers.items() if "timed out" in answer.get("error", "")]
    for node in hung_nodes:
        cluster.stop_node(node, signal.SIGQUIT)
        is_deadlocked = any("CheckContacts" in stack and "sync.Mutex.Lock" in stack for stack in read_log(node).split("\n\n"))
        print(f"{node}: the goroutine in CheckContacts waits for the Node.mutex that it holds: {is_deadlocked}")
success_count = sum("error" not in answer for answer in answers.values())
report_verdict(success_count >= 4, "20 s later, 4 of the 4 old ledger nodes complete a call",
               f"{success_count} of 4; SubmitAndWait does not return at the end of its context on {hung_nodes}")
