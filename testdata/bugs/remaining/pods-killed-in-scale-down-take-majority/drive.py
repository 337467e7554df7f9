"""A service scales from six pods to three, and the three that leave are killed together before Shutdown has moved their replicas.
In the control they get SIGTERM and finish."""
from cluster import *

INSTANCE_COUNT = 12
names = [f"payments-{index}" for index in range(6)]
set_up_environment()
write_directory([build_dns_service("payments", INSTANCE_COUNT)])
create_pods(names)
init_service("payments")
assert wait_until_healthy() and wait_until_ready()
assert submit_charges(pods[names[0]], create_keys(100), 20) == 100
log("exit codes:", delete_pods(names[3:], signal_number=signal.SIGTERM if IS_CONTROL else signal.SIGKILL))
result = check_charges(INSTANCE_COUNT)
print_diagnostics()
report_result({"unavailable_instances": 0, "lost": 0, "duplicated": 0}, result)
