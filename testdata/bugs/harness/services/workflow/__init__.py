"""The services booking and payments on loopback, with three nodes and three replicas each. The case supplies the handlers."""
import os, time

from harness.build import build_program, get_case_path
from harness.directory import build_entry, get_service_name, is_init_required, require_init, write_json, write_lock
from harness.http_client import ReplyError, get_reply_value
from harness.network import allocate_loopback_address
from harness.polling import wait_or_raise, wait_until
from harness.processes import ProcessGroup
from harness.services import list_sources
from harness.verdict import report_result

SERVICES, FINAL_STATES = ("booking", "payments"), ("done", "failed", "cancelled")
# Its nodes cannot run beside those of the checkout.
INCOMPATIBLE_REVISION = "0579392"
incompatible_releases = []


def set_up_case(scenario=None, revisions=(None,), get_linker_flags=lambda release: "", extensions=()):
    """Builds bin/service-1 and so on, one release for each of revisions. None is the checkout. The handlers are those of
    scenarios/SCENARIO.go, or of the case's case.go. extensions are further Go files of this directory."""
    sources = list_sources("workflow", "main.go", *extensions)
    sources += list_sources("workflow", f"scenarios/{scenario}.go") if scenario else [get_case_path("case.go")]
    for release, revision in enumerate(revisions, 1):
        build_program(sources, f"bin/service-{release}", revision, f"-X main.release={release} {get_linker_flags(release)}")
        if revision == INCOMPATIBLE_REVISION:
            incompatible_releases.append(release)


class Cluster(ProcessGroup):
    def __init__(self, instance_count=1, nodes=tuple(f"{service}-{index}" for service in SERVICES for index in (1, 2, 3))):
        super().__init__()
        self.instance_count, self.nodes, self.releases = instance_count, [], {}
        self.http_addresses, self.peer_addresses, self.admin_addresses = {}, {}, {}
        for node in nodes:
            self.add_node(node)
        self.write_directory()
        os.makedirs("flags")

    def add_node(self, node):
        self.nodes.append(node)
        for addresses in (self.http_addresses, self.peer_addresses, self.admin_addresses):
            addresses[node] = allocate_loopback_address()

    def build_entry(self, node):
        return build_entry(node, self.peer_addresses[node])

    def write_directory(self):
        services = [{"name": service, "instances": self.instance_count, "keyed": self.instance_count > 1} for service in SERVICES]
        write_json("directory.yaml", {"services": services, "instances": list(map(self.build_entry, self.nodes))})

    def write_locks(self):
        for service in SERVICES:
            write_lock(service, f"{service}-1", self.instance_count)
        require_init()

    def start_node(self, node, release=1):
        if release not in incompatible_releases and self.releases.get(node) in incompatible_releases and not is_init_required():
            self.write_locks()
        self.releases[node] = release
        self.start_process(node, [f"bin/service-{release}", "-name", node, "-service", get_service_name(node), "-http", self.http_addresses[node]])

    def start_nodes(self, release):
        for node in self.nodes:
            self.start_node(node, release)
        self.wait_until_ready()

    def list_nodes(self, service):
        return [node for node in list(self.processes) if node.startswith(service)]

    def send_request(self, node, path, http_timeout=25, **parameters):
        return get_reply_value(self.http_addresses[node], path, parameters, http_timeout)

    def try_request(self, node, path, **parameters):
        """Returns None after an error."""
        try:
            return self.send_request(node, path, **parameters)
        except (OSError, ReplyError):
            return None

    def send_to_booking(self, path, **parameters):
        """Tries each booking node until one succeeds, for up to 30 s."""
        deadline = time.monotonic() + 30
        while True:
            for node in self.list_nodes("booking"):
                try:
                    return self.send_request(node, path, **parameters)
                except (OSError, ReplyError):
                    if time.monotonic() > deadline:
                        raise
            time.sleep(.1)

    def wait_until_ready(self):
        def is_ready():
            try:
                return sum(self.send_request(node, "ready") for node in self.nodes) == 2 * self.instance_count
            except (OSError, ReplyError):
                return False
        wait_or_raise(is_ready, 90, "all nodes are ready")

    def get_leader(self, service):
        def is_leader(node):
            try:
                return self.send_request(node, "effects")
            except ReplyError as error:
                if error.code != "moved":
                    raise
                return False
        return wait_or_raise(lambda: next(filter(is_leader, self.list_nodes(service)), None), 30, f"a node runs {service}")

    def deploy_release(self, release):
        """Restarts one booking node at a time. An upgrade from INCOMPATIBLE_REVISION stops all nodes of both services instead."""
        if release not in incompatible_releases and any(running in incompatible_releases for running in self.releases.values()):
            return self.upgrade_services(release)
        for node in self.list_nodes("booking"):
            self.stop_node(node)
            self.start_node(node, release)
            self.wait_until_ready()

    def upgrade_services(self, release):
        for process in self.processes.values():
            process.terminate()
        for node in list(self.processes):
            self.stop_node(node)
        self.start_nodes(release)

    def set_flag(self, name, is_set=True):
        open(f"flags/{name}", "w").close() if is_set else os.remove(f"flags/{name}")

    def submit_booking(self, booking, **parameters):
        return self.send_to_booking("submit", booking=booking, **parameters)

    def send_signal(self, call_id, name, payload):
        self.send_to_booking("signal", id=call_id, name=name, payload=payload)

    def redrive_call(self, call_id):
        return self.send_to_booking("redrive", id=call_id)

    def get_status(self, call_id):
        return self.send_to_booking("status", id=call_id)

    def wait_for_progress(self, call_id, progress):
        wait_or_raise(lambda: self.get_status(call_id)["progress"] == progress, 30, f"progress {progress!r}")

    def wait_for_result(self, call_id, timeout=30):
        """Returns the final status, or the latest one after timeout seconds."""
        wait_until(lambda: self.get_status(call_id)["state"] in FINAL_STATES, timeout)
        return self.get_status(call_id)

    def require_state(self, call_id, expected_state):
        status = self.wait_for_result(call_id)
        assert status["state"] == expected_state, f"call {call_id}: expected state {expected_state}, got {status}"
        return status

    def read_rows(self, service):
        """Returns the rows of the table effects by instance."""
        rows = {}
        def has_all_instances():
            for node in self.list_nodes(service):
                rows.update(self.try_request(node, "effects") or {})
            return len(rows) == self.instance_count
        wait_or_raise(has_all_instances, 30, f"the rows of {service}")
        return rows

    def list_effects(self, service, booking):
        return [effect for rows in self.read_rows(service).values() for row_booking, effect in rows if row_booking == booking]


def run_cluster_case(execute_case, cluster, first_release=1):
    """execute_case gets the running cluster, and returns the expected and the actual value."""
    with cluster:
        cluster.start_nodes(first_release)
        expected, actual = execute_case(cluster)
    report_result(expected, actual)


def run_case(execute_case, instance_count=1):
    run_cluster_case(execute_case, Cluster(instance_count))
