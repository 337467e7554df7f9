"""DNS still lists the address of a deleted pod, which drops packets. The three nodes of the service crash and restart. A transaction must commit within 2 s
of that start, in the fastest of three rounds. In the control, DNS lists only the nodes."""
import time

from harness import IS_CONTROL, log_event, report_result, require_condition, wait_until
from harness.network import Host, partition_hosts
from harness.services.operated import (
    build_dns_service, create_keys, create_nodes, dns_records, init_services, set_up_case, start_nodes, write_directory)

INSTANCE, MAX_OUTAGE_SECONDS, ROUND_COUNT = "payments.0", 2, 3


def try_commit():
    return any("value" in node.send_command("insert", create_keys(1)[0], 20, instance=INSTANCE) for node in payments)


def measure_restart_seconds():
    for node in payments:
        node.process.kill()
    for node in payments:
        node.process.wait()
    start_time = time.monotonic()
    start_nodes(payments)
    require_condition(wait_until(try_commit, 60, 0.02), f"{INSTANCE} commits")
    return round(time.monotonic() - start_time, 2)


set_up_case()
payments, deleted_pod = create_nodes("payments", 3), Host("deleted-pod")
dns_records["payments"] = {node.host.address for node in payments}
write_directory(services=[build_dns_service("payments", 1)])
start_nodes(payments)
init_services()
partition_hosts([deleted_pod], [node.host for node in payments])
if not IS_CONTROL:
    dns_records["payments"].add(deleted_pod.address)
durations = []
for _ in range(ROUND_COUNT):
    durations.append(measure_restart_seconds())
    time.sleep(3)  # The followers catch up.
log_event("seconds from the start to the first commit:", durations)
report_result("exceeds 2 s: False", f"exceeds 2 s: {min(durations) > MAX_OUTAGE_SECONDS}")
