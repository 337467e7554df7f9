"""One of three pods is upgraded. The pods of b445def9 are absent from DNS for about 15 s, and return with their volumes. The upgraded pod then fails."""
import pathlib, signal

from harness import IS_CONTROL, log_event, report_result, wait_until
from harness.cli import run_cli_with_tls
from harness.services.pods import (
    build_dns_service, create_keys, create_pods, delete_pods, pods, print_diagnostics, set_up_case, submit_charges, wait_until_healthy, write_directory)

set_up_case(old_revision="b445def9")

def count_confirmed_charges():
    return submit_charges(pods["payments-1"], create_keys(8), timeout=10)

def has_upgraded_leader():
    return pods["payments-3"].get_value("select", "SELECT json_array()")

old_names = ["payments-1", "payments-2"]
write_directory([build_dns_service("payments", 4)])
create_pods([*old_names, "payments-3"], revision="b445def9")
run_cli_with_tls("init", "payments", "--timeout", "60s", certificate="services/payments", revision="b445def9").check_returncode()
assert run_cli_with_tls("init", "payments").returncode == 0  # It writes the lock.
assert wait_until_healthy() and count_confirmed_charges() == 8
delete_pods(["payments-3"])
create_pods(["payments-3"])
assert wait_until_healthy()
delete_pods(old_names, signal_number=signal.SIGKILL)
# Trigger: a pod that DNS omits is declared dead after 13 s.
record_path = pathlib.Path("data/payments-3/payments-3.db.replicas/membership")
log_event("the old pods are deleted")
log_event("the record has format 9:", wait_until(lambda: '"database_format":9' in record_path.read_text(), 2 if IS_CONTROL else 35))
create_pods(old_names, revision="b445def9")
assert wait_until(lambda: count_confirmed_charges() == 8, 20)
log_event("status exits with 0:", bool(wait_until_healthy(10)))
for name in old_names * 2:  # Failovers give the upgraded pod an instance, if balancing has not.
    if wait_until(has_upgraded_leader, 3):
        break
    pods[name].stop_process()
    pods[name].start_process()
    assert pods[name].wait_until_started() and wait_until(lambda: count_confirmed_charges() == 8, 20)
assert has_upgraded_leader()
submit_charges(pods["payments-3"], create_keys(40))
pods["payments-3"].stop_process(signal.SIGKILL)
confirmed_count = count_confirmed_charges()
print_diagnostics()
report_result({"confirmed_count": 8}, {"confirmed_count": confirmed_count})
