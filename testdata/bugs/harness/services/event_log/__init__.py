"""The services booking and payments on loopback, by default as single copies from Open. Their clocks can step, and their volumes lose power."""
import os, time

from harness import clock
from harness.build import build_cli, build_program
from harness.directory import build_entry, get_service_name, write_json
from harness.disks import Volume
from harness.http_client import post_json
from harness.polling import wait_or_raise, wait_until
from harness.processes import ProcessGroup, read_log
from harness.services import list_sources
from harness.verdict import require_condition


def set_up_case():
    build_program(list_sources("event_log", "main.go"))
    build_cli()


class Cluster(ProcessGroup):
    """Each name is SERVICE-NUMBER. A service in node_services has one instance and uses OpenNode; any other uses Open."""

    shutdown_timeout = 60

    def __init__(self, names, node_services=(), arguments=()):
        super().__init__()
        self.names, self.node_services, self.arguments, self.volumes = names, node_services, list(arguments), {}
        write_json("directory.yaml", {"services": [{"name": service, "instances": 1} for service in node_services],
                                      "instances": [build_entry(name, f"127.0.0.{self.get_index(name)}:7000") for name in names]})
        for name in names:
            os.makedirs(self.get_data_directory(name))

    def get_index(self, name):
        return self.names.index(name) + 1

    def get_http_address(self, name):
        return f"127.0.0.1:{8000 + self.get_index(name)}"

    def get_data_directory(self, name):
        return os.path.abspath(f"volumes/{name}")

    def get_database_path(self, name):
        service = get_service_name(name)
        return f"{self.get_data_directory(name)}/{name}.db" + (f".replicas/{service}.0.db" if service in self.node_services else "")

    def create_volume(self, name, size_mib=64, mkfs_arguments=()):
        self.volumes[name] = Volume(name, self.get_data_directory(name), size_mib, mkfs_arguments)

    def cut_power(self, name):
        self.volumes[name].cut_power(lambda: self.kill_node(name))

    def start_node(self, name):
        self.start_process(name, ["bin/service", "-name", name, "-data", self.get_data_directory(name), "-http", self.get_http_address(name),
                                  f"-open={get_service_name(name) not in self.node_services}", *self.arguments])

    def wait_for_start(self, name, timeout=40):
        """Returns whether the process serves requests. It returns False if the process has exited."""
        wait_or_raise(lambda: self.processes[name].poll() is not None or "value" in self.send_request(name, "time"), timeout, f"{name} starts")
        return self.processes[name].poll() is None

    def start_nodes(self, *names):
        for name in names or self.names:
            self.start_node(name)
        for name in names or self.names:
            require_condition(self.wait_for_start(name), f"{name} runs")

    def wait_for_kernel(self, name, timeout=10):
        """Returns whether the process runs an instance within timeout seconds."""
        return bool(wait_until(lambda: "value" in self.send_request(name, "view", sql="SELECT 1"), timeout))

    def try_start(self, name):
        """Returns whether a new process runs an instance."""
        self.start_node(name)
        return self.wait_for_start(name) and self.wait_for_kernel(name)

    def print_warnings(self, name):
        print(*[line[:400] for line in read_log(name).splitlines() if any(level in line for level in ("WARN", "ERROR", "FATAL"))][:4], sep="\n")

    def set_clock_offset(self, name, offset_seconds):
        clock.set_clock_offset(self.processes[name], offset_seconds)
        measured_seconds = self.run_request(name, "time") - time.time()
        require_condition(abs(measured_seconds - offset_seconds) <= 5, f"the clock of {name} has offset_seconds={offset_seconds}: {measured_seconds}")

    def send_request(self, target, operation, **fields):
        return post_json(self.get_http_address(target), "/" + operation, fields, 20)

    def run_request(self, target, operation, **fields):
        reply = self.send_request(target, operation, **fields)
        require_condition("error" not in reply, f"{operation} succeeds on {target}: {reply}")
        return reply["value"]

    def wait_for_state(self, name, call_id, states=("done", "failed", "cancelled"), timeout=20):
        """Returns the status of call_id once its state is in states."""
        wait_or_raise(lambda: self.run_request(name, "status", id=call_id)["state"] in states, timeout, f"call {call_id} has a state in {states}")
        return self.run_request(name, "status", id=call_id)

    def count_events(self, name, kind):
        return self.run_request(name, "view", sql=f"SELECT count(*) FROM events WHERE kind = '{kind}'")[0][0]
