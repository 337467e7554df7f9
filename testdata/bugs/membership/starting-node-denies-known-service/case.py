"""booking joins the fleet after payments, and calls it. After an outage, payments starts without its volumes, and booking starts on its
intact disks, one node 5 s before the others. The control starts booking completely before payments."""
import os, signal, time

from harness import IS_CONTROL, log_event, report_result, wait_until
from harness.cli import run_cli_with_tls
from harness.directory import build_host_entry
from harness.services.pods import (
    Pod, allocate_address, confirmed_nonces, create_keys, init_service, list_pods, pods, select_values, set_up_case, submit_charges, wait_until_healthy,
    write_directory)

set_up_case()
PAYMENT_NODES, BOOKING_NODES = ([f"{service}-{index}" for index in range(3)] for service in ("payments", "booking"))
SERVICES = [{"name": "payments", "instances": 12, "keyed": True}, {"name": "booking", "instances": 3, "keyed": True}]
entries = {name: build_host_entry(name, allocate_address()) for name in PAYMENT_NODES + BOOKING_NODES}

def create_listed_pods(names):
    [pod.wait_until_started() for pod in [Pod(name, entries[name]["address"].split(":")[0]) for name in names]]

def restart_pods(names):
    [pods[name].start_process() for name in names]
    [pods[name].wait_until_started() for name in names]

write_directory(SERVICES[:1], [entries[name] for name in PAYMENT_NODES])
create_listed_pods(PAYMENT_NODES), init_service("payments")
assert wait_until_healthy()
write_directory(SERVICES, entries.values())
assert all(pods[name].get_value("reload") for name in PAYMENT_NODES)
create_listed_pods(BOOKING_NODES), init_service("booking")
assert wait_until_healthy() and submit_charges(pods["booking-0"], create_keys(1), 20) == 1
keys = create_keys(300)
assert submit_charges(pods["payments-0"], keys, 20) == len(keys)
time.sleep(4)  # Exceeds the interval of the reports to witnesses.

for pod in list_pods():
    pod.stop_process(signal.SIGKILL)
for name in PAYMENT_NODES:
    os.rename(f"data/{name}", f"unmounted-{name}")
if IS_CONTROL:
    restart_pods(BOOKING_NODES)
    assert wait_until(lambda: len(select_values("booking", "SELECT 1")) == 3, 30)
    time.sleep(2)
    restart_pods(PAYMENT_NODES)
else:
    restart_pods(PAYMENT_NODES + BOOKING_NODES[:1])
    time.sleep(5)
    restart_pods(BOOKING_NODES[1:])
log_event("confirmed resubmissions:", submit_charges(pods["payments-0"], keys, 15))
log_event([line.split()[:2] for line in run_cli_with_tls("status").stdout.splitlines() if line.startswith("payments.")])
report_result({"keys_charged_twice": 0}, {"keys_charged_twice": sum(len(confirmed_nonces[key]) > 1 for key in keys)})
