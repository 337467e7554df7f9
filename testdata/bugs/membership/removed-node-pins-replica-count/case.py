"""Removes one of four instances, and then lowers replicas to 2 in every directory, as docs/operations.md requires before the next removal.
The control starts with three instances."""
import json, pathlib

from harness import IS_CONTROL, report_result, wait_until
from harness.cli import run_cli_with_tls
from harness.services.pods import list_pods, set_up_case, write_directory
from harness.services.pods.listed import remove_instance, start_services

set_up_case()

def list_copy_counts():
    return [line.split()[3] for line in run_cli_with_tls("status", "-s", "payments").stdout.splitlines() if line.startswith("payments-")]

start_services([f"payments-{index}" for index in range(3 if IS_CONTROL else 4)])
if not IS_CONTROL:
    remove_instance("payments-3")
directory = json.loads(pathlib.Path("directory.json").read_text())
write_directory(directory["services"] + [{"name": "payments", "replicas": 2}], directory["instances"])
assert all(pod.get_value("reload") for pod in list_pods())
wait_until(lambda: list_copy_counts() == ["2/2"] * 3, 35, 0.5)
report_result({"copies": ["2/2"] * 3}, {"copies": list_copy_counts()})
