"""All three nodes of a service with six instances start on empty data directories while the only other service is down.
CONTROL=1 uses one instance, which no instance of its own service can confirm."""
import os, shutil, time

from harness import IS_CONTROL, require_condition
from harness.directory import require_init
from harness.services.tls_nodes import (
    SINGLE_BOOKING, Node, all_nodes, create_nodes, init_all_services, kill_nodes, log_cli_output, run_case, set_up_case, start_nodes, write_directory)

set_up_case()

def run_empty_disks():
    payments, booking = create_nodes("payments", 3), Node("booking-1")
    require_init(), write_directory([{"name": "payments", "instances": 1 if IS_CONTROL else 6, "keyed": True}, SINGLE_BOOKING], all_nodes)
    start_nodes(all_nodes), init_all_services()
    def submit_order(key):
        return payments[0].send_command("submit_and_wait", 15, Key=key, RoutingKey=key)
    first_nonce = require_condition(submit_order("order-1").get("value"), "the first submission succeeds")
    for index in range(60):  # booking-1 then knows every instance.
        booking.get_value("wait_for_call", CallID=booking.get_value("call", Key=f"call-{index}", RoutingKey=f"account-{index}"))
    time.sleep(4)
    kill_nodes(all_nodes)
    for node in payments:
        node.data_directory.rename(node.name + ".volume")
    start_nodes(payments)
    repeated, fresh = submit_order("order-1"), submit_order("order-2")
    status_exit_status = log_cli_output("status", "--service", "payments")
    kill_nodes(payments)
    for node in payments:
        shutil.rmtree(node.data_directory), os.rename(node.name + ".volume", node.data_directory)
    start_nodes(all_nodes)
    final_nonce = require_condition(submit_order("order-2").get("value"), "a submission succeeds on the original disks")
    return (repeated.get("value", first_nonce) == first_nonce and fresh.get("value", final_nonce) == final_nonce,
            f"on the empty disks each submission waits, fails or has its only result: order-1={first_nonce}, order-2={final_nonce}",
            f"order-1={repeated}, order-2={fresh}; exit status of `callkernel status --service payments`={status_exit_status}")

run_case(run_empty_disks)
