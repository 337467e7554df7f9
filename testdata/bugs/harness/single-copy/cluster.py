"""Runs processes of main.go, in the private network and mount namespaces of run_case.sh."""
import http.client, json, os, signal, subprocess, sys, time
from clock import set_clock_offset

ROOT = os.getcwd()
BUG_EXIT_STATUS = 10  # Python uses 1 for an uncaught exception.
IS_CONTROL = os.environ.get("CONTROL") == "1"


def wait_until(get_result, timeout):
    """Returns the first truthy result of get_result, or None after timeout seconds."""
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        if result := get_result():
            return result
        time.sleep(0.05)
    return None


def report_result(expected, actual):
    print(f"expected: {expected}\nactual:   {actual}")
    sys.exit(0 if expected == actual else BUG_EXIT_STATUS)


def flip_bit(path, offset):
    with open(path, "r+b", buffering=0) as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)


class Cluster:
    """Each name is SERVICE-NUMBER. A service in node_services has one instance and uses OpenNode; any other uses Open."""

    def __init__(self, names, node_services=(), arguments=()):
        self.names, self.node_services, self.arguments, self.processes = names, node_services, list(arguments), {}
        self.write_directory(names)
        for name in names:
            os.makedirs(self.get_data_directory(name))

    def __enter__(self):
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(3))
        return self

    def __exit__(self, exception_type, *_):
        for name in list(self.processes):
            self.kill_process(name)
        if os.environ.get("VERBOSE") or exception_type not in (None, SystemExit):
            for name in self.names:
                subprocess.run(["tail", "-v", "-n", os.environ.get("VERBOSE", "10"), f"{name}.log"], stdout=sys.stderr)

    def write_directory(self, names):
        with open("directory.yaml", "w") as file:
            json.dump({"services": [{"name": service, "instances": 1} for service in self.node_services],
                       "instances": [{"name": name, "service": name.split("-")[0], "address": f"127.0.0.{self.get_index(name)}:7000"}
                                     for name in names]}, file)

    def get_index(self, name):
        return self.names.index(name) + 1

    def get_data_directory(self, name):
        return f"{ROOT}/volumes/{name}"

    def get_database_path(self, name):
        service = name.split("-")[0]
        return f"{self.get_data_directory(name)}/{name}.db" + (f".replicas/{service}.0.db" if service in self.node_services else "")

    def spawn_process(self, name, *arguments):
        with open(f"{name}.log", "a") as log:
            self.processes[name] = subprocess.Popen(
                [f"{ROOT}/service", "-name", name, "-data", self.get_data_directory(name), "-http", f"127.0.0.1:{8000 + self.get_index(name)}",
                 f"-node={name.split('-')[0] in self.node_services}", *self.arguments, *arguments], stderr=log)

    def wait_for_start(self, name, timeout=40):
        """Returns whether the process serves requests. It returns False if the process has exited."""
        if not wait_until(lambda: self.processes[name].poll() is not None or "value" in self.send_request(name, "time"), timeout):
            raise TimeoutError(f"{name} has not started after {timeout} s")
        return self.processes[name].poll() is None

    def start_processes(self, *names):
        for name in names or self.names:
            self.spawn_process(name)
        for name in names or self.names:
            if not self.wait_for_start(name):
                raise RuntimeError(f"{name} has exited")

    def wait_for_kernel(self, name, timeout=10):
        """Returns whether the process runs an instance within timeout seconds."""
        return bool(wait_until(lambda: "value" in self.send_request(name, "view", sql="SELECT 1"), timeout))

    def try_start(self, name):
        """Returns whether a new process runs an instance."""
        self.spawn_process(name)
        return self.wait_for_start(name) and self.wait_for_kernel(name)

    def print_warnings(self, name):
        print(*[line[:400] for line in self.read_log(name).splitlines() if any(level in line for level in ("WARN", "ERROR", "FATAL"))][:4], sep="\n")

    def kill_process(self, name):
        process = self.processes.pop(name)
        process.kill()
        process.wait()

    def stop_process(self, name):
        self.processes[name].terminate()
        self.processes[name].wait(60)
        del self.processes[name]

    def set_clock_offset(self, name, offset_seconds):
        set_clock_offset(self.processes[name], offset_seconds)
        if abs((measured := self.run_request(name, "time") - time.time()) - offset_seconds) > 5:
            raise RuntimeError(f"the clock of {name} has the offset {measured} s; expected {offset_seconds} s")

    def read_log(self, name):
        with open(f"{name}.log") as file:
            return file.read()

    def send_request(self, target, operation, **fields):
        """Returns {"value": ...}, or {"code": ..., "error": ..., "is_unknown": ...}."""
        connection = http.client.HTTPConnection("127.0.0.1", 8000 + self.get_index(target), timeout=20)
        try:
            connection.request("POST", "/" + operation, json.dumps(fields))
            return json.load(connection.getresponse())
        except (OSError, ValueError, http.client.HTTPException) as error:
            return {"code": "http_error", "error": repr(error), "is_unknown": not isinstance(error, ConnectionRefusedError)}
        finally:
            connection.close()

    def run_request(self, target, operation, **fields):
        reply = self.send_request(target, operation, **fields)
        if "error" in reply:
            raise RuntimeError(f"{operation} failed on {target}: {reply['error']}")
        return reply["value"]

    def wait_for_state(self, name, call_id, states=("done", "failed", "cancelled"), timeout=20):
        """Returns the status of call_id once its state is in states."""
        if not wait_until(lambda: self.run_request(name, "status", id=call_id)["state"] in states, timeout):
            raise TimeoutError(f"call {call_id} has no state in {states} after {timeout} s")
        return self.run_request(name, "status", id=call_id)

    def count_events(self, name, kind):
        return self.run_request(name, "view", sql=f"SELECT count(*) FROM events WHERE kind = '{kind}'")[0][0]
