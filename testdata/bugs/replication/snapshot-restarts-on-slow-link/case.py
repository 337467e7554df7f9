"""A fourth node joins over a link on which its snapshot needs at most 50 s. The control does not limit the bandwidth."""
import base64, os

from harness import IS_CONTROL, require_condition, wait_until
from harness.processes import read_log, run_shell
from harness.services.tls_nodes import Node, dns_records, run_case, set_up_case, start_dns_payments, wait_for_leader

set_up_case()
ROW_COUNT, RANDOM_BYTES_PER_ROW, RATE, TIMEOUT_SECONDS = 8, 768 << 10, "1400kbit", 100

def copy_to_new_node():
    nodes, _ = start_dns_payments()
    for _ in range(ROW_COUNT):
        wait_for_leader(nodes).get_value("update", Key=base64.b64encode(os.urandom(RANDOM_BYTES_PER_ROW)).decode())
    new_node = Node("payments-4")
    if not IS_CONTROL:
        run_shell(f"tc qdisc add dev {new_node.interface} root tbf rate {RATE} burst 16k latency 100ms")
    dns_records["payments"] = nodes + [new_node]
    new_node.start_process()
    require_condition(wait_until(new_node.list_replicas, 60), "the new node is assigned a replica")
    has_data = wait_until(lambda: any(replica["has_data"] for replica in new_node.list_replicas()), TIMEOUT_SECONDS, 0.5)
    logs = "".join(read_log(node.name) for node in nodes)
    return (has_data, f"the new node has its copy within {TIMEOUT_SECONDS} s",
            f"has_data={has_data} after {logs.count('snapshot is being sent')} snapshots and {logs.count('leadership is being transferred')} transfers")

run_case(copy_to_new_node)
