"""A node submits a call with WithTimeout while its packets to the owner of the idempotency key are dropped. CONTROL=1 drops none."""
import os, threading, time

from harness import IS_CONTROL
from harness.network import block_packets, restore_network
from harness.services.tls_nodes import Node, all_nodes, create_nodes, run_case, set_up_case, start_nodes, wait_until_stable, write_directory

set_up_case()
CALL_TIMEOUT_MS, STALL_SECONDS = 300, float(os.environ.get("STALL_SECONDS", 0.7))

def run_stall():
    booking, payments = create_nodes("booking", 3), Node("payments-1")
    write_directory([{"name": "booking", "instances": 1}], all_nodes)
    start_nodes(all_nodes)
    owner = wait_until_stable(booking)
    submitter = next(node for node in booking if node is not owner)
    submitter.get_value("submit_and_wait", Key="warm-up")
    if not IS_CONTROL:
        block_packets([(submitter, owner)])
        threading.Timer(STALL_SECONDS, restore_network).start()
    submit_time_ms = time.time() * 1000
    response = submitter.send_command("submit_and_wait", 20, Key="order-1", CallTimeoutMs=CALL_TIMEOUT_MS)
    delays_ms = [round(row["unix_milliseconds"] - submit_time_ms) for row in payments.get_value("view") if row["key"] == "order-1"]
    return (all(delay_ms < CALL_TIMEOUT_MS + 200 for delay_ms in delays_ms), f"the handler runs within {CALL_TIMEOUT_MS} ms (200 ms more are accepted), or deadline_exceeded",
            f"{response}; milliseconds from Submit to the handler={delays_ms}")

run_case(run_stall)
