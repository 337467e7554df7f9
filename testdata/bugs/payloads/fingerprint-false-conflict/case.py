"""A request is resubmitted after Retention by a release whose type has lost a field. CONTROL=1 keeps the default Retention of one hour."""
import time

from harness import IS_CONTROL, require_condition
from harness.services.tls_nodes import LISTED_PAYMENTS, Node, all_nodes, run_case, set_up_case, write_directory

set_up_case()

def run_false_conflict():
    node, flags = Node("payments-1"), [] if IS_CONTROL else ["-retention", "1s"]
    write_directory([LISTED_PAYMENTS], all_nodes)
    node.start_process(*flags)
    first_nonce = node.get_value("submit_order_v1", Key="order-1")
    for index in range(25):  # Commits let garbage collection reduce the call to a summary.
        node.get_value("submit_and_wait", Key=f"other-{index}"), time.sleep(0.2)
    require_condition(node.get_value("submit_order_v1", Key="order-1") == first_nonce, "the first release finds the call")
    node.stop_process()
    node.start_process("-release", "removed-field", *flags)
    response = node.send_command("submit_order_v2", 10, Key="order-1")
    return response.get("value") == first_nonce, f"the result of the first call, {first_nonce}", response

run_case(run_false_conflict)
