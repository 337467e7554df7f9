"""An idempotency key is reused for another request after Retention. CONTROL=1 keeps the default Retention of one hour."""
import time

from harness import IS_CONTROL
from harness.services.tls_nodes import LISTED_PAYMENTS, Node, all_nodes, run_case, set_up_case, write_directory

set_up_case()
OPERATIONS_BY_KEY = {"embedded-pointer": ("submit_no_limit", "submit_zero_limit"), "interface-value": ("submit_not_frozen", "submit_not_approved")}

def run_collision():
    node = Node("payments-1")
    write_directory([LISTED_PAYMENTS], all_nodes)
    node.start_process(*([] if IS_CONTROL else ["-retention", "1s"]))
    first_nonces = {key: node.get_value(operations[0], Key=key) for key, operations in OPERATIONS_BY_KEY.items()}
    for index in range(25):  # Commits let garbage collection reduce the calls to summaries.
        node.get_value("submit_and_wait", Key=f"other-{index}"), time.sleep(0.2)
    responses = {key: node.send_command(operations[1], Key=key) for key, operations in OPERATIONS_BY_KEY.items()}
    outcomes = {key: response.get("code", response.get("value")) for key, response in responses.items()}
    return (set(outcomes.values()) == {"idempotency_conflict"}, "idempotency_conflict for both keys", f"{outcomes}; results of the first requests={first_nonces}")

run_case(run_collision)
