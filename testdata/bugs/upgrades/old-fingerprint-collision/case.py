"""0579392 reduces a keyed call to a summary. After the upgrade, its key is reused for another request. In the control the new release
stores the call."""
import shutil, signal, time

from harness import IS_CONTROL, require_condition
from harness.directory import require_init
from harness.services.tls_nodes import LISTED_PAYMENTS, Node, all_nodes, init_all_services, run_case, set_up_case, write_directory

set_up_case(old_revision="0579392")

def run_collision():
    if not IS_CONTROL:
        shutil.copy("bin/old-service", "bin/next-service")  # The flag -release selects this file.
    node = Node("payments-1")
    write_directory([{**LISTED_PAYMENTS, "replicas": 1}], all_nodes), require_init()
    node.start_process("-release", "", "-retention", "1s")
    init_all_services()
    first_nonce = node.get_value("submit_zero_limit", Key="limit-1")
    for index in range(35):  # Commits let garbage collection reduce the call to a summary.
        node.get_value("submit_and_wait", Key=f"other-{index}"), time.sleep(0.2)
    node.stop_process(signal.SIGTERM), node.start_process("-retention", "1s")
    response = node.send_command("submit_no_limit", 20, Key="limit-1")
    require_condition("value" in response or response["code"] in ("idempotency_conflict", "commit_unknown"), f"the node decides on the request: {response}")
    expected_code = "idempotency_conflict" if IS_CONTROL else "commit_unknown"  # The old summary fits both requests.
    return response.get("code") == expected_code and "value" not in response, expected_code, f"{response}; result of the first request={first_nonce}"

run_case(run_collision)
