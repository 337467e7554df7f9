"""Runs node.go as processes on loopback. Each node has its own directory file and locks, and so has the callkernel command ("operator")."""
import collections, glob, json, os, pathlib, shutil, signal, socket, subprocess, sys, time, traceback, urllib.request

KEYS_PER_BATCH = 12


class Violation(Exception):
    """The product has accepted what it must refuse, or has lost or repeated something."""

def require_condition(condition, description):
    if not condition:
        raise Violation(description)

def require_text(expected, actual):
    require_condition(expected in str(actual), f"expected {expected!r} in {actual!r}")

def wait_until(description, predicate, timeout=60):
    deadline = time.monotonic() + timeout
    while not (value := predicate()):
        require_condition(time.monotonic() < deadline, f"timeout of {timeout} s until {description}")
        time.sleep(0.1)
    return value


class Cluster:
    def __init__(self):
        self.processes, self.listeners, self.call_ids, self.key_count = {}, [], {}, 0
        self.addresses = collections.defaultdict(self.allocate_address)

    def allocate_address(self):
        """The socket keeps other programs from getting the port. Nodes can bind it, since it does not listen."""
        self.listeners.append(reserved := socket.socket())
        reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reserved.bind(("127.0.0.1", 0))
        return f"127.0.0.1:{reserved.getsockname()[1]}"

    def write_directory(self, shards, nodes, **settings):
        """shards maps each node of payments to its shards. settings are those of that service."""
        entries = [{"name": name, "service": name.split("-")[0], "address": self.addresses[name, "peer"], "admin_address": self.addresses[name, "admin"],
                    **({"shards": ranges} if ranges else {})} for name, ranges in {**shards, "booking-1": ""}.items()]
        content = json.dumps({"instances": entries, "services": [{"name": "booking", "replicas": 1}, {"name": "payments", **settings}]})
        for node in nodes:
            pathlib.Path(node + ".json").write_text(content)

    def distribute_locks(self, nodes):
        for path in glob.glob("operator.json.*.lock"):
            for node in nodes:
                shutil.copy(path, "lock.new")
                os.rename("lock.new", path.replace("operator", node))

    def distribute_directory(self, shards, **settings):
        """Gives every running node and the command the directory, and requires that the nodes accept it."""
        self.write_directory(shards, [*self.processes, "operator"], **settings)
        self.distribute_locks(self.processes)
        for node in self.processes:
            self.get_value(node, "reload")

    def send_request(self, node, operation, key="", timeout=30):
        try:
            with urllib.request.urlopen(f"http://{self.addresses[node, 'control']}/{operation}?key={key}&timeout={timeout}s", timeout=timeout + 10) as response:
                return json.load(response)
        except OSError as error:
            return {"error": str(error), "is_unreachable": True}

    def get_value(self, node, operation, key=""):
        response = self.send_request(node, operation, key)
        require_condition("value" in response, f"{operation} {key} at {node}: {response}")
        return response["value"]

    def launch_node(self, node, executable="./node"):
        """Returns whether the node runs."""
        with open(node + ".log", "w") as log_file:
            self.processes[node] = process = subprocess.Popen([executable, node, self.addresses[node, "control"]], stderr=log_file)
        wait_until(f"{node} has started or exited", lambda: process.poll() is not None or "is_unreachable" not in self.send_request(node, "ready"))
        if process.poll() is not None:
            del self.processes[node]
        return node in self.processes

    def start_nodes(self, nodes, executable="./node"):
        for node in nodes:
            require_condition(self.launch_node(node, executable), f"{node} does not start: {pathlib.Path(node + '.log').read_text()}")

    def require_refused_start(self, node, expected_text):
        require_condition(not self.launch_node(node), f"{node} has started")
        require_text(expected_text, pathlib.Path(node + ".log").read_text())

    def stop_node(self, node, signal_number=signal.SIGTERM):
        process = self.processes.pop(node)
        process.send_signal(signal_number)
        return process.wait(90)

    def run_command(self, *arguments):
        return subprocess.run(["./callkernel", "-d", "operator.json", "--insecure", *arguments], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

    def require_command(self, is_successful, expected_text, *arguments):
        result = self.run_command(*arguments)
        print(f"$ callkernel {' '.join(arguments)} # exit code {result.returncode}\n{result.stdout.rstrip()}")
        require_condition((result.returncode == 0) == is_successful, f"callkernel {arguments} has exited with {result.returncode}")
        require_text(expected_text, result.stdout)

    def wait_until_healthy(self):
        wait_until("status exits with 0", lambda: self.run_command("status").returncode == 0)
        wait_until("every node is ready", lambda: all("value" in self.send_request(node, "ready") for node in self.processes))

    def init_services(self):
        self.require_command(True, "", "init", "--all")
        self.distribute_locks(self.processes)

    def start_services(self, shards, executable="./node", **settings):
        """Leaves finished charges, and holds that stay open until check_rows."""
        self.write_directory(shards, [*shards, "booking-1", "operator"], **settings)
        self.start_nodes([*shards, "booking-1"], executable)
        if executable == "./node":
            self.init_services()
        self.wait_until_healthy()
        self.submit_calls("booking-1", "charge")
        self.submit_calls("payments-1", "charge")

    def submit_calls(self, node, operation):
        for _ in range(KEYS_PER_BATCH):
            self.key_count += 1
            key = f"key-{self.key_count}"
            self.call_ids[node.split("-")[0], operation, key] = self.get_value(node, operation, key)

    def create_key(self, node, shards):
        """Returns an unused key whose shard is in shards."""
        while True:
            self.key_count += 1
            if self.get_value(node, "shard", key := f"key-{self.key_count}") in shards:
                return key

    def check_keys(self):
        """Requires that each repeated Submit returns its first call."""
        for (service, operation, key), call_id in self.call_ids.items():
            node = next(node for node in self.processes if node.startswith(service))
            require_condition(self.get_value(node, operation, key) == call_id, f"the repeated Submit of {key} has made a second call")

    def list_rows(self):
        return [(instance, key, shard) for node in self.processes for instance, rows in self.send_request(node, "rows").get("value", {}).items()
                for key, shard in rows]

    def check_rows(self, get_owner):
        """Ends the holds, and requires one row for each key, at the instance get_owner(key, shard)."""
        pathlib.Path("released").touch()
        self.check_keys()
        expected_keys = sorted(key for _, _, key in self.call_ids)
        wait_until("each key has one row", lambda: sorted(key for _, key, _ in self.list_rows()) == expected_keys)
        misplaced = [row for row in self.list_rows() if row[0] != get_owner(*row[1:])]
        require_condition(not misplaced, f"rows at another instance than their owner: {misplaced}")
        self.wait_until_healthy()
        print(f"each of {len(expected_keys)} keys has one call and one row, at its owner")


def run_scenario(scenario):
    """Exits with 10 after a Violation, and with 3 after any other exception."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(3))
    cluster = Cluster()
    try:
        scenario(cluster)
    except Exception as error:
        traceback.print_exc()
        print(cluster.run_command("status").stdout, flush=True)
        subprocess.run("tail -n 5 ./*.log", shell=True)
        sys.exit(10 if isinstance(error, Violation) else 3)
    finally:
        for node in list(cluster.processes):
            cluster.stop_node(node, signal.SIGKILL)
