"""The services front, booking and payments under `callkernel init`, each node in its own network namespace. A request lists the steps of its handler."""
import collections, functools, json, os, pathlib, shutil, signal, subprocess, time

from harness.build import build_cli, build_program, get_executable_path
from harness.cli import start_callkernel, wait_for_callkernel, wait_for_stable_status
from harness.directory import build_host_entry, write_json
from harness.http_client import post_json
from harness.network import Host, partition_hosts, restore_network
from harness.polling import set_default_interval, wait_until
from harness.processes import is_running, start_process
from harness.services import list_sources
from harness.verdict import log_event, report_result, require_condition

nodes, instances_by_service = {}, {}


def set_up_case(old_revision=None, extensions=()):
    """Builds the node and the CLI for the version "current", which is the checkout, and for the version old_revision.
    extensions are the paths of further Go files."""
    set_default_interval(0.1)
    for revision in {None, old_revision}:
        build_program([*list_sources("scripted", "main.go", "node.go", "legacy.go"), *extensions], get_executable_path("service", revision), revision)
        build_cli(revision)

@functools.cache
def get_host(name):
    """A node that is defined again keeps its address."""
    return Host(name, has_own_shared_memory=False)

def get_revision(version):
    return None if version == "current" else version


class Node:
    def __init__(self, name, service, version, flags):
        self.name, self.service, self.version, self.flags, self.process = name, service, version, list(flags), None
        self.host = get_host(name)

    def is_running(self):
        return is_running(self.process)

    def send_command(self, operation, timeout=5, **fields):
        return post_json(f"{self.host.address}:7200", "/", {"operation": operation, "timeout_ms": int(timeout * 1000), **fields}, timeout + 1)

    def get_database_path(self, instance):
        return f"{self.name}/{self.name}.db" + ("" if instance == self.name else f".replicas/{instance}.db")


def partition_nodes(names, other_names=None):
    """Drops all packets between names and other_names, which defaults to all other nodes. Clients and the CLI still reach every node."""
    for name in names:
        partition_hosts([nodes[name].host], [nodes[other].host for other in other_names or set(nodes) - set(names)], chain=name)

def end_partition(names):
    for name in names:
        restore_network(chain=name)

def edit_directory(edit_function, reloading_names=None):
    """Applies edit_function to the parsed directory.json, and sends SIGHUP to reloading_names, which defaults to all running nodes."""
    directory = json.loads(pathlib.Path("directory.json").read_text())
    edit_function(directory)
    write_json("directory.json", directory)
    for name in nodes if reloading_names is None else reloading_names:
        if nodes[name].is_running():
            nodes[name].process.send_signal(signal.SIGHUP)

def define_cluster(services, version="current", flags=()):
    """services maps a name to its directory settings, "node_count", and optionally "zones" and "version". Without "instances", the nodes divide the shards."""
    entries, settings = [], []
    for service, options in services.items():
        options = dict(options)
        node_count = options.pop("node_count")
        if node_count == 1 and version == "current":
            options.setdefault("replicas", 1)
        zones, service_version = options.pop("zones", None), options.pop("version", version)
        for index in range(node_count):
            name = f"{service}-{index + 1}"
            nodes[name] = Node(name, service, service_version, flags)
            entries.append(build_host_entry(name, nodes[name].host.address))
            if zones:
                entries[-1]["zone"] = zones[index % len(zones)]
            if "instances" not in options:
                entries[-1]["shards"] = f"{index * 1024 // node_count}-{(index + 1) * 1024 // node_count - 1}"
        instances_by_service[service] = [f"{service}.{i}" for i in range(options["instances"])] if "instances" in options else list_nodes(service)
        if options:
            settings.append({"name": service, **({"keyed": True} if "instances" in options else {}), **options})
    write_json("directory.json", {"instances": entries, **({"services": settings} if settings else {})})

def list_nodes(service):
    return [name for name, node in nodes.items() if node.service == service]

def launch_nodes(names, version=None):
    for name in names:
        node = nodes[name]
        node.version = version or node.version
        with open(name + ".log", "a") as log:
            print("=== start", node.version, file=log)
        command = [get_executable_path("service", get_revision(node.version)), "-name", name, "-service", node.service, "-host", node.host.address]
        node.process = start_process(name, node.host.wrap_command(command + node.flags))

def wait_until_serving(names, timeout=30):
    is_serving = lambda name: "value" in nodes[name].send_command("list", 1)
    wait_until(lambda: all(not nodes[name].is_running() or is_serving(name) for name in names), timeout, 0.02)
    return all(map(is_serving, names))

def start_nodes(names, version=None, timeout=30):
    """Returns whether every node serves commands within timeout."""
    launch_nodes(names, version)
    return wait_until_serving(names, timeout)

def stop_nodes(names, signal_number=signal.SIGKILL):
    for name in names:
        nodes[name].process.send_signal(signal_number)
    return [nodes[name].process.wait() for name in names]

def destroy_nodes(names):
    stop_nodes(names)
    for name in names:
        shutil.rmtree(name)

def start_cli(*arguments, version="current", node_name=None):
    """With node_name, the CLI runs in the network namespace of that node."""
    selection = [] if "--database" in arguments and arguments[0] != "recover" else ["--insecure", "--directory", "directory.json"]
    return start_callkernel([*arguments, *selection], get_revision(version), nodes[node_name].host if node_name else None, stdin=subprocess.PIPE)

def run_cli(*arguments, is_printed=False, input_text="", **options):
    return wait_for_callkernel(start_cli(*arguments, **options), is_printed, input_text)

def wait_until_healthy(timeout=60):
    return wait_for_stable_status(run_cli, timeout, 0.2, 0.3)

def init_services(*services):
    """Runs `callkernel init` for services, which defaults to all."""
    result = run_cli("init", *(services or ["--all"]))
    require_condition(result.returncode == 0, f"init succeeds: {result.stderr}")

def start_cluster(services, version="current", flags=()):
    define_cluster(services, version, flags)
    start_defined_cluster()

def start_defined_cluster():
    """A node that uses Open serves commands only after `callkernel init`."""
    launch_nodes(list(nodes))
    if current_services := sorted({node.service for node in nodes.values() if node.version == "current"}):
        init_services(*current_services)
    require_condition(wait_until_serving(list(nodes)) and wait_until_healthy(), "the cluster starts")

def find_leader(instance):
    for node in nodes.values():
        if instance in instances_by_service[node.service] and node.is_running() and instance in node.send_command("list", 0.5).get("value", ()):
            return node

def send_to_instance(instance, operation, timeout=20, **fields):
    """Returns the value. Only reads are retried after an error."""
    deadline = time.monotonic() + timeout
    while True:
        node = require_condition(wait_until(lambda: find_leader(instance), timeout), f"a node runs {instance}")
        result = node.send_command(operation, timeout, instance=instance, **fields)
        if "value" in result:
            return result["value"]
        if time.monotonic() > deadline or operation not in ("select", "status") and result["code"] != "moved":
            raise RuntimeError(f"{operation} on {instance}: {result}")
        time.sleep(0.1)

def make_call(instance, method, request, **fields):
    return send_to_instance(instance, "call", method=method, requests=[request], **fields)[0]

def get_status(instance, call_id):
    return send_to_instance(instance, "status", call_id=call_id)

def wait_for_final_state(instance, call_id, timeout=20):
    wait_until(lambda: get_status(instance, call_id)["state"] in ("done", "failed", "cancelled"), timeout)
    return get_status(instance, call_id)

def select_rows(service, statement):
    return [tuple(row) for instance in instances_by_service[service] for row in send_to_instance(instance, "select", statement=statement)]

def count_effects(service):
    """Returns the number of committed effects per "METHOD:TOKEN"."""
    return collections.Counter(row[0] for row in select_rows(service, "SELECT method || ':' || token FROM effects"))

def build_child_step(name, method, token, dependency="", request_fields=None, **fields):
    return {"kind": "child", "name": name, "method": method, "request": {"token": token, "dependency": dependency, **(request_fields or {})}, **fields}

def start_outage(dependency, message):
    pathlib.Path("outage.tmp").write_text(message)
    os.rename("outage.tmp", "outage-" + dependency)

def end_outage(dependency):
    os.remove("outage-" + dependency)

def restore_backup(backup_path, node_name, instance):
    path = pathlib.Path(nodes[node_name].get_database_path(instance))
    path.parent.mkdir(parents=True, exist_ok=True)
    shutil.copy(backup_path, path)

def recover_instance(instance, *arguments, timeout=60):
    """Repeats `callkernel recover INSTANCE` until it prints a report. Returns the exit code and the report."""
    results = []
    wait_until(lambda: results.append(run_cli("recover", instance, "--json", *arguments)) or '"incarnation"' in results[-1].stdout, timeout, 0.5)
    require_condition('"incarnation"' in results[-1].stdout, f"recover prints a report: {results[-1].stderr}")
    return results[-1].returncode, json.loads(results[-1].stdout)

def summarize_report(report):
    return {name: len(entries) for name, entries in report.items() if isinstance(entries, list)}

def redrive_call(call_id):
    """Returns the id of the new call, or None if the CLI refuses."""
    results = json.loads(run_cli("redrive", call_id, "--json").stdout)
    log_event("$ callkernel redrive", call_id, "->", results[0]["outcome"], results[0].get("reason", ""))
    return results[0].get("new_call_id")

def run_case(case_function):
    """case_function returns the expected and the actual value."""
    report_result(*case_function())
