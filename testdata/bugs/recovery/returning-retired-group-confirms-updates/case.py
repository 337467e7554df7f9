"""All nodes of a service from DNS are paused, and it is restored on new nodes without --force. The old nodes then continue, and reach
the new ones and the peer without a partition. They must confirm no call that the service lacks. In the control, the service is not restored."""
import os, signal, time

from harness import IS_CONTROL, log_event, report_result, require_condition
from harness.processes import start_thread
from harness.services.operated import (
    build_dns_service, build_entries, create_keys, create_nodes, dns_records, init_services, run_cli, set_up_case, start_nodes,
    write_directory)

INSTANCES = [f"payments.{index}" for index in range(9)]
ARCHIVE_LAG_SECONDS, LOAD_SECONDS = 3, 5

def publish_nodes(listed_nodes):
    dns_records["payments"] = {node.host.address for node in listed_nodes}

def submit_charges(node, deadline):
    while time.monotonic() < deadline:
        keys = create_keys(8)
        for reply in node.send_batch("charge", keys, 1, service="payments"):
            if "value" in reply:
                confirmations[reply["value"]] = time.monotonic()
        time.sleep(0.005)

set_up_case()
os.mkdir("archive")
payments, booking = create_nodes("payments", 6, ["-archive", "archive"]), create_nodes("booking", 1)
old_nodes, new_nodes, confirmations = payments[:3], payments[3:], {}
publish_nodes(old_nodes)
write_directory(build_entries(booking), [{"name": "booking", "replicas": 1}, build_dns_service("payments", len(INSTANCES))])
start_nodes(old_nodes + booking)
init_services()
require_condition(all("value" in reply for reply in booking[0].send_batch("charge", create_keys(40), 20, service="payments")), "the peer's calls are done")
time.sleep(ARCHIVE_LAG_SECONDS)
for node in old_nodes:
    node.process.send_signal(signal.SIGSTOP)
if not IS_CONTROL:  # Trigger: a restore replaces the paused groups.
    publish_nodes(new_nodes)
    start_nodes(new_nodes)
    require_condition(run_cli("restore", "-s", "payments", "--in-place", is_printed=True).returncode == 0, "the restore succeeds")
    publish_nodes(payments)
start_time = time.monotonic()
threads = [start_thread(submit_charges, node, start_time + LOAD_SECONDS) for node in old_nodes for _ in range(2)]
time.sleep(0.3)  # The first requests wait in the sockets.
for node in old_nodes:
    node.process.send_signal(signal.SIGCONT)
for thread in threads:
    thread.join()
if not IS_CONTROL:
    for node in old_nodes:
        node.cut_power()
    publish_nodes(new_nodes)
result = run_cli("sql", "-s", "payments", "--json", "--timeout", "20s", "SELECT nonce FROM charges")
require_condition(result.returncode == 0, f"sql succeeds: {result.stderr}")
lost_times = sorted(round(confirmed_at - start_time, 2) for nonce, confirmed_at in confirmations.items() if nonce not in result.stdout)
log_event("confirmed charges:", len(confirmations), "times of the lost ones:", lost_times[:1], lost_times[-1:])
report_result({"lost charges": 0}, {"lost charges": len(lost_times)})
