"""A fourth node joins over a link on which one piece of its snapshot needs 10 s, which no congestion timeout exceeds.
The control does not limit the bandwidth."""
import base64, os

from harness import IS_CONTROL, wait_until
from harness.processes import read_log, run_shell
from harness.services.tls_nodes import Node, dns_records, run_case, set_up_case, start_dns_payments, wait_for_leader

set_up_case()
RANDOM_BYTE_COUNT, RATE, TIMEOUT_SECONDS = 384 << 10, "50kbit", 150

def copy_to_new_node():
    nodes, _ = start_dns_payments()
    wait_for_leader(nodes).get_value("update", Key=base64.b64encode(os.urandom(RANDOM_BYTE_COUNT)).decode())
    def count_link_warnings():
        return sum(read_log(node.name).count("hands its instances over") for node in nodes)
    initial_count = count_link_warnings()
    new_node = Node("payments-4")
    if not IS_CONTROL:
        run_shell(f"tc qdisc add dev {new_node.interface} root tbf rate {RATE} burst 16k latency 100ms")
    dns_records["payments"] = nodes + [new_node]
    new_node.start_process()
    def has_data():
        return any(replica["has_data"] for replica in new_node.list_replicas())
    wait_until(lambda: count_link_warnings() > initial_count or has_data(), TIMEOUT_SECONDS, 0.5)
    warning_count = count_link_warnings() - initial_count
    return (warning_count == 0 and has_data(), f"the new node has its copy within {TIMEOUT_SECONDS} s, and no voter hands its instances over",
            f"has_data={has_data()} after {warning_count} warnings of a broken link")

run_case(copy_to_new_node)
