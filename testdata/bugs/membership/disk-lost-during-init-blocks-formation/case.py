"""During `callkernel init`, a pod loses its disk while a group that it creates is in its first joint configuration.

The control kills the pod in the same state, and keeps its disk. With REPLACEMENT_POD, a new pod of that name replaces it."""
import os, pathlib, shutil, signal, time

from harness import IS_CONTROL, log_event, report_result
from harness.cli import run_cli_with_tls
from harness.processes import start_thread
from harness.services.pods import (
    build_dns_service, create_pods, delete_pods, pods, print_diagnostics, set_up_case, wait_until_healthy, wait_until_ready, write_directory)

set_up_case()
INSTANCE_COUNT, ATTEMPT_COUNT, READY_TIMEOUT = 24, 10, 45
JOINT_INDEX = 5  # It follows the first entry, the leader's empty entry and two learners.
names = [f"payments-{index}" for index in range(3)]


def list_joint_instances():
    """Returns the instances for which the other pods know the joint configuration of names[0] as the last commit."""
    replicas = [replica for name in names[1:] for replica in (pods[name].get_value("stats") or {}).get("replicas") or []]
    joint = {replica["instance"] for replica in replicas if (replica["leader"], replica["copies"], replica["commit_index"]) == (names[0], 3, JOINT_INDEX)}
    return joint - {replica["instance"] for replica in replicas if replica["commit_index"] > JOINT_INDEX}


def pause_in_joint_configuration(init_thread):
    """Runs names[0] in short slices. Returns the instances of list_joint_instances, or None if init ended first."""
    process = pods[names[0]].process
    while init_thread.is_alive():
        process.send_signal(signal.SIGSTOP)
        if list_joint_instances():
            time.sleep(0.2)  # The other pods process the frames in flight.
            if instances := list_joint_instances():
                return instances
        process.send_signal(signal.SIGCONT)
        time.sleep(0.001)


write_directory([build_dns_service("payments", INSTANCE_COUNT)])
for _ in range(ATTEMPT_COUNT):
    create_pods(names)
    init_thread = start_thread(lambda: run_cli_with_tls("init", "payments", "--wait", "20s"))
    if instances := pause_in_joint_configuration(init_thread):
        break
    delete_pods(names, signal_number=signal.SIGKILL)
    init_thread.join()
    shutil.rmtree("data"), pathlib.Path("directory.json.payments.lock").unlink(missing_ok=True)
assert instances, f"no joint configuration was observed in {ATTEMPT_COUNT} attempts"
log_event(f"{names[0]} is killed during the joint configuration of {sorted(instances)}")
pods[names[0]].stop_process(signal.SIGKILL)
replacement_name = os.environ.get("REPLACEMENT_POD")
if replacement_name or not IS_CONTROL:
    shutil.rmtree("data/" + names[0])
if replacement_name:
    pods[names[0]].delete(signal.SIGKILL)
    create_pods([replacement_name])
else:
    pods[names[0]].start_process()
init_thread.join()
log_event((repeated := run_cli_with_tls("init", "payments", "--wait", f"{READY_TIMEOUT}s")).stdout)  # The first one may have failed with its pod.
if not (is_ready := repeated.returncode == 0 and wait_until_healthy(READY_TIMEOUT) and wait_until_ready(timeout=READY_TIMEOUT)):
    print_diagnostics()
report_result({"all_pods_are_ready": True}, {"all_pods_are_ready": is_ready})
