"""rollout.sh deploys a unique index, which the rows of one of six instances violate. An older pod must remain to run that instance.

The driver stands in for kubectl and the kubelet. In the control no instance has such rows."""
import http.server, json, os, pathlib, subprocess, sys, time

from harness import IS_CONTROL, log_event, report_result, require_condition, wait_until
from harness.build import CHECKOUT
from harness.processes import start_thread
from harness.services.operated import (
    Node, build_dns_service, dns_records, init_services, insert_notes, list_running_instances, run_cli, set_up_case,
    start_nodes, write_directory)

INSTANCE_COUNT, POD_TIMEOUT_SECONDS, KUBECTL_LATENCY_SECONDS, API_PORT = 6, 20, 0.5, 8001
MIGRATION = "CREATE UNIQUE INDEX IF NOT EXISTS notes_by_prefix ON notes (substr(key, 1, 3))"
KUBECTL_SOURCE = f"""#!{sys.executable}
import json, sys, urllib.request
print(urllib.request.build_opener(urllib.request.ProxyHandler({{}})).open("http://127.0.0.1:{API_PORT}", json.dumps(sys.argv[1:]).encode()).read().decode())
"""
STATEFUL_SET = {
    "metadata": {"generation": 2}, "status": {"observedGeneration": 2, "updateRevision": "new"},
    "spec": {"replicas": 3, "updateStrategy": {"type": "OnDelete"}, "selector": {"matchLabels": {"app": "payments"}}},
}

set_up_case()
pods = {f"payments-{ordinal}": Node(f"payments-{ordinal}") for ordinal in range(3)}
revisions, terminating_names = dict.fromkeys(pods, "old"), set()

def replace_pod(pod):
    pod.stop_process()
    pod.host.clear_shared_memory()
    pod.flags = ["-schema-version", "1", "-migration", MIGRATION]
    pod.start_process()
    revisions[pod.name] = "new"
    terminating_names.discard(pod.name)

def describe_pod(pod):
    metadata = {"name": pod.name, "deletionTimestamp": pod.name in terminating_names or None, "labels": {"controller-revision-hash": revisions[pod.name]}}
    return {"metadata": metadata, "status": {"conditions": [{"type": "Ready", "status": str(pod.is_ready())}]}}

def execute_kubectl(arguments):
    match arguments:
        case ["get", "statefulset", *_]:
            return json.dumps(STATEFUL_SET)
        case ["get", "pods", *_]:
            return json.dumps({"items": [describe_pod(pod) for pod in pods.values()]})
        case ["exec", _, "--", "callkernel", *command]:
            return run_cli(*command).stdout
        case ["delete", "pod", name, *_]:
            log_event("kubectl delete pod", name)
            terminating_names.add(name)
            start_thread(replace_pod, pods[name])
            return ""
    raise ValueError(f"unexpected arguments of kubectl: {arguments}")

class KubectlHandler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        arguments = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        time.sleep(KUBECTL_LATENCY_SECONDS)
        output = execute_kubectl(arguments)
        self.send_response(200), self.end_headers(), self.wfile.write(output.encode())

    def log_message(self, *_):
        pass

write_directory(services=[build_dns_service("payments", INSTANCE_COUNT)])
dns_records["payments"].update(pod.host.address for pod in pods.values())
start_nodes(pods.values())
init_services()
insert_notes("payments.0", 1 if IS_CONTROL else 2)  # Trigger: two keys have the same prefix.
start_thread(http.server.ThreadingHTTPServer(("127.0.0.1", API_PORT), KubectlHandler).serve_forever)
pathlib.Path("bin/kubectl").write_text(KUBECTL_SOURCE)
os.chmod("bin/kubectl", 0o700)

rollout = subprocess.run([CHECKOUT / "examples/kubernetes/rollout.sh", "-t", str(POD_TIMEOUT_SECONDS), "payments"], text=True, stdout=subprocess.PIPE,
                         stderr=subprocess.STDOUT, env={**os.environ, "PATH": f"{os.path.abspath('bin')}:{os.environ['PATH']}"})
log_event("rollout.sh exits with", rollout.returncode, "\n" + "\n".join(line[:250] for line in rollout.stdout.splitlines()))
wait_until(lambda: len(list_running_instances("payments")) == INSTANCE_COUNT, 10)
require_condition(not IS_CONTROL or rollout.returncode == 0, "the working release reaches every pod")
report_result({"running_instances": INSTANCE_COUNT}, {"running_instances": len(list_running_instances("payments"))})
