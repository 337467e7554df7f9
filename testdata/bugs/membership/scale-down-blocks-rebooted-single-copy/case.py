"""A service from DNS with one copy is scaled from 5 to 3 pods, and both Shutdowns return nil. A remaining pod is then lost, and
returns with its volume after the others have declared the two removed nodes dead. Its instances wait for those nodes until a force.

CONTROL=1 loses the pod after that declaration."""
import json, pathlib, signal

from harness import IS_CONTROL, report_result, wait_until
from harness.services.pods import (
    build_dns_service, check_charges, create_keys, create_pods, delete_pods, init_service, list_pods, pods, print_diagnostics, set_up_case, submit_charges,
    wait_until_healthy, write_directory)

set_up_case()
INSTANCE_COUNT = 8
names = [f"payments-{index}" for index in range(5)]

def wait_until_declared_dead(name):
    def count_dead_nodes():
        record = json.loads(next(pathlib.Path(".").glob(f"**/{name}*/membership")).read_text())["content"]["record"]
        return sum(node["state"] == "dead" for node in record["nodes"])
    assert wait_until(lambda: count_dead_nodes() == 2, 40), f"the record of {name} lacks 2 dead nodes"

write_directory([build_dns_service("payments", INSTANCE_COUNT, replicas=1)])
create_pods(names)
init_service("payments")
assert wait_until_healthy() and submit_charges(pods[names[0]], create_keys(60), 60) == 60
assert set(delete_pods(names[3:]).values()) == {0} and wait_until_healthy()
lost_name = next(pod.name for pod in list_pods() if pod.get_value("select", "SELECT 1"))
if IS_CONTROL:
    wait_until_declared_dead(lost_name)
pods[lost_name].delete(signal.SIGKILL)
wait_until_declared_dead(list_pods()[0].name)
create_pods([lost_name])
unavailable_count = check_charges(INSTANCE_COUNT)["unavailable_instances"]
print_diagnostics()
report_result({"unavailable_instances": 0}, {"unavailable_instances": unavailable_count})
