"""A service scales from six pods to three, and the three that leave are killed together before Shutdown has moved their replicas.
The remaining copies cannot know what their majorities have committed (docs/guarantees.md). So they must wait, and continue without a loss once
the pods return with their volumes. In the control they get SIGTERM and finish."""
import signal

from harness import IS_CONTROL, log_event, report_result
from harness.cli import run_cli_with_tls
from harness.services.pods import (
    build_dns_service, check_charges, create_keys, create_pods, delete_pods, init_service, pods, print_diagnostics, set_up_case, submit_charges,
    wait_until_healthy, wait_until_ready, write_directory)

set_up_case()
INSTANCE_COUNT = 12
names = [f"payments-{index}" for index in range(6)]
write_directory([build_dns_service("payments", INSTANCE_COUNT)])
create_pods(names)
init_service("payments")
assert wait_until_healthy() and wait_until_ready()
assert submit_charges(pods[names[0]], create_keys(100), 20) == 100
log_event("exit codes:", delete_pods(names[3:], signal_number=signal.SIGTERM if IS_CONTROL else signal.SIGKILL))
waits = check_charges(INSTANCE_COUNT)["unavailable_instances"] > 0 and run_cli_with_tls("status").returncode != 0
create_pods(names[3:])
wait_until_healthy()
result = check_charges(INSTANCE_COUNT)
print_diagnostics()
report_result({"waits": not IS_CONTROL, "unavailable_instances": 0, "lost": 0, "duplicated": 0}, {"waits": waits, **result})
