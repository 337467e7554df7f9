"""The leader commits a forwarded cancel, and crashes before its response arrives. CONTROL=1 omits the packet loss and the crash."""
import threading

from harness import IS_CONTROL, require_condition, wait_until
from harness.network import block_packets
from harness.services.tls_nodes import Node, all_nodes, create_nodes, run_case, set_up_case, start_nodes, wait_until_stable, write_directory

set_up_case()

def run_cancel():
    booking, _ = create_nodes("booking", 3), Node("payments-1")
    write_directory([{"name": "booking", "instances": 1}], all_nodes)
    start_nodes(all_nodes)
    leader = wait_until_stable(booking)
    follower = next(node for node in booking if node is not leader)
    call_id = follower.get_value("submit", Method="hold", Key="order-1")
    require_condition(wait_until(lambda: follower.get_value("get_status", CallID=call_id)["state"] == "running", 10), "the handler runs")
    if not IS_CONTROL:
        block_packets([(leader, follower)])
        threading.Timer(0.4, leader.stop_process).start()
    outcome = follower.get_value("cancel_and_wait", CallID=call_id)
    return outcome["stopped"], "stopped=True: the only Cancel stopped a running handler", outcome

run_case(run_cancel)
