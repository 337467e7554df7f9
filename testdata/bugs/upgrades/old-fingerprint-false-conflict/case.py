"""0579392 reduces a keyed call to a summary. An upgraded release whose type has lost a field resubmits it. In the control the new
library stores the call."""
import shutil, signal, time

from harness import IS_CONTROL, require_condition
from harness.directory import require_init
from harness.services.tls_nodes import LISTED_PAYMENTS, Node, all_nodes, init_all_services, run_case, set_up_case, write_directory

set_up_case(old_revision="0579392")

def run_false_conflict():
    if not IS_CONTROL:
        shutil.copy("bin/old-service", "bin/service")
    node, flags = Node("payments-1"), ["-retention", "1s"]
    write_directory([{**LISTED_PAYMENTS, "replicas": 1}], all_nodes), require_init()
    node.start_process(*flags)
    init_all_services()
    first_nonce = node.get_value("submit_order_v1", Key="order-1")
    for index in range(35):  # Commits let garbage collection reduce the call to a summary.
        node.get_value("submit_and_wait", Key=f"other-{index}"), time.sleep(0.2)
    node.stop_process(signal.SIGTERM), node.start_process("-release", "removed-field", *flags)
    response = node.send_command("submit_order_v2", 20, Key="order-1")
    require_condition("value" in response or response["code"] in ("idempotency_conflict", "commit_unknown"), f"the node decides on the request: {response}")
    if IS_CONTROL:
        return response.get("value") == first_nonce, f"the result of the first call, {first_nonce}", response
    return response.get("code") == "commit_unknown", "commit_unknown, since the old summary cannot prove a conflict", response

run_case(run_false_conflict)
