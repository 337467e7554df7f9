"""Starts node processes and the CLI for a case. run.sh runs the case in private namespaces, in a scratch directory."""
import collections, contextlib, fcntl, http.client, json, os, pathlib, shutil, signal, socket, struct, subprocess, sys, time, traceback

IS_CONTROL = os.environ.get("CONTROL") == "1"
START_TIME = time.monotonic()
nodes, instances_by_service = {}, {}


class Node:
    def __init__(self, name, service, host, version, flags):
        self.name, self.service, self.host, self.version, self.flags, self.process = name, service, host, version, list(flags), None
        execute_shell(f"ip netns add {name} && ip link add v{host} type veth peer name eth0 netns {name} && ip link set v{host} master bridge0 up && "
                      f"ip -n {name} address add {host}/24 dev eth0 && ip -n {name} link set eth0 up && ip -n {name} link set lo up")

    def is_running(self):
        return self.process is not None and self.process.poll() is None

    def send_command(self, operation, timeout=5, **fields):
        """Returns a dict with "value" or "error"."""
        try:
            with contextlib.closing(http.client.HTTPConnection(self.host, 7200, timeout=timeout + 1)) as connection:
                connection.request("POST", "/", json.dumps({"operation": operation, "timeout_ms": int(timeout * 1000), **fields}))
                return json.load(connection.getresponse())
        except (OSError, http.client.HTTPException, ValueError) as error:
            return {"error": repr(error), "code": "no_response"}

    def get_database_path(self, instance):
        return f"{self.name}/{self.name}.db" + ("" if instance == self.name else f".replicas/{instance}.db")


def execute_shell(command, input_text=None):
    subprocess.run(command, shell=True, check=True, input=input_text, text=True)

def partition_nodes(names, other_names=None):
    """Drops all packets between names and other_names, which defaults to all other nodes. Clients and the CLI still reach every node."""
    addresses = ", ".join(nodes[name].host for name in other_names or set(nodes) - set(names))
    for name in names:
        execute_shell(f"ip netns exec {name} nft -f -", f"""table ip partition {{
            chain input {{ type filter hook input priority 0; ip saddr {{ {addresses} }} drop; }}
            chain output {{ type filter hook output priority 0; ip daddr {{ {addresses} }} drop; }}\n}}\n""")

def end_partition(names):
    for name in names:
        execute_shell(f"ip netns exec {name} nft delete table ip partition")

def edit_directory(edit_function, reloading_names=None):
    """Applies edit_function to the parsed directory.json, and sends SIGHUP to reloading_names, which defaults to all running nodes."""
    directory = json.loads(pathlib.Path("directory.json").read_text())
    edit_function(directory)
    pathlib.Path("directory.tmp").write_text(json.dumps(directory))
    os.rename("directory.tmp", "directory.json")
    for name in nodes if reloading_names is None else reloading_names:
        if nodes[name].is_running():
            nodes[name].process.send_signal(signal.SIGHUP)

def print_progress(*values):
    print(f"[{time.monotonic() - START_TIME:5.1f} s]", *values, flush=True)

def wait_until(predicate, timeout, interval=0.1):
    deadline = time.monotonic() + timeout
    while not (value := predicate()) and time.monotonic() < deadline:
        time.sleep(interval)
    return value

def require_value(value, description):
    if not value:
        raise RuntimeError("precondition failed: " + description)
    return value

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
            name, host = f"{service}-{index + 1}", f"10.0.0.{len(nodes) + 2}"
            nodes[name] = Node(name, service, host, service_version, flags)
            entries.append({"name": name, "service": service, "address": host + ":7000", "admin_address": host + ":7100"})
            if zones:
                entries[-1]["zone"] = zones[index % len(zones)]
            if "instances" not in options:
                entries[-1]["shards"] = f"{index * 1024 // node_count}-{(index + 1) * 1024 // node_count - 1}"
        instances_by_service[service] = [f"{service}.{i}" for i in range(options["instances"])] if "instances" in options else list_nodes(service)
        if options:
            settings.append({"name": service, **({"keyed": True} if "instances" in options else {}), **options})
    pathlib.Path("directory.json").write_text(json.dumps({"instances": entries, **({"services": settings} if settings else {})}))

def list_nodes(service):
    return [name for name, node in nodes.items() if node.service == service]

def launch_nodes(names, version=None):
    for name in names:
        node = nodes[name]
        node.version = version or node.version
        with open(name + ".log", "a") as log:
            print("=== start", node.version, file=log, flush=True)
            node.process = subprocess.Popen(["ip", "netns", "exec", name, f"bin/{node.version}/node", "-name", name, "-service", node.service, "-host", node.host, *node.flags], stderr=log)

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
    prefix = ["ip", "netns", "exec", node_name] if node_name else []
    selection = [] if "--database" in arguments and arguments[0] != "recover" else ["--insecure", "--directory", "directory.json"]
    return subprocess.Popen([*prefix, f"bin/{version}/callkernel", *arguments, *selection], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)

def execute_cli(*arguments, version="current", is_printed=False, input_text="", node_name=None):
    process = start_cli(*arguments, version=version, node_name=node_name)
    output, error_output = process.communicate(input_text)
    if is_printed:
        print_progress("$ callkernel", *arguments, f"(exit code {process.returncode})")
        print(*("    " + line[:330] for line in output.splitlines()[:30] + error_output.splitlines()[:10]), sep="\n", flush=True)
    return subprocess.CompletedProcess(arguments, process.returncode, output, error_output)

def wait_until_healthy(timeout=60):
    return wait_until(lambda: all(execute_cli("status").returncode == 0 and not time.sleep(0.2) for _ in range(3)), timeout, 0.3)

def init_services(*services):
    """Runs `callkernel init` for services, which defaults to all."""
    result = execute_cli("init", *(services or ["--all"]))
    require_value(result.returncode == 0, f"init succeeds: {result.stderr}")

def start_cluster(services, version="current", flags=()):
    define_cluster(services, version, flags)
    start_defined_cluster()

def start_defined_cluster():
    """A node that uses Open serves commands only after `callkernel init`."""
    launch_nodes(list(nodes))
    if current_services := sorted({node.service for node in nodes.values() if node.version == "current"}):
        init_services(*current_services)
    require_value(wait_until_serving(list(nodes)) and wait_until_healthy(), "the cluster starts")

def find_leader(instance):
    for node in nodes.values():
        if instance in instances_by_service[node.service] and node.is_running() and instance in node.send_command("list", 0.5).get("value", ()):
            return node

def send_to_instance(instance, operation, timeout=20, **fields):
    """Returns the value. Only reads are retried after an error."""
    deadline = time.monotonic() + timeout
    while True:
        node = require_value(wait_until(lambda: find_leader(instance), timeout), f"a node runs {instance}")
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
    wait_until(lambda: results.append(execute_cli("recover", instance, "--json", *arguments)) or '"incarnation"' in results[-1].stdout, timeout, 0.5)
    require_value('"incarnation"' in results[-1].stdout, f"recover prints a report: {results[-1].stderr}")
    return results[-1].returncode, json.loads(results[-1].stdout)

def summarize_report(report):
    return {name: len(entries) for name, entries in report.items() if isinstance(entries, list)}

def redrive_call(call_id):
    """Returns the id of the new call, or None if the CLI refuses."""
    results = json.loads(execute_cli("redrive", call_id, "--json").stdout)
    print_progress("$ callkernel redrive", call_id, "->", results[0]["outcome"], results[0].get("reason", ""))
    return results[0].get("new_call_id")

def run_case(case_function):
    """case_function returns the expected and the actual value."""
    try:
        fcntl.ioctl(socket.socket(), 0x8914, struct.pack("16sH14x", b"lo", 0x41))  # SIOCSIFFLAGS: enables loopback in the namespace.
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/dev/shm"], check=True)  # The restart proofs end with the namespace.
        execute_shell("mount -t tmpfs tmpfs /run && ip link add bridge0 address 02:00:00:00:00:01 type bridge && ip address add 10.0.0.1/24 dev bridge0 && ip link set bridge0 up")
        expected, actual = case_function()
        print(f"expected: {expected}\nactual:   {actual}")
        exit_code = 0 if expected == actual else 10
    except Exception:
        traceback.print_exc()
        exit_code = 3
    stop_nodes([name for name, node in nodes.items() if node.is_running()])
    sys.stdout.flush()
    os._exit(exit_code)
