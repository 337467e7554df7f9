"""Runs processes of http_service.go."""
import http.client, json, socket, subprocess, time


def find_free_port():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return listener.getsockname()[1]


class Cluster:
    """Node number i runs executables[i]."""

    def __init__(self, executables):
        self.executables, self.ports, self.processes = executables, [find_free_port() for _ in executables], {}
        with open("directory.yaml", "w") as file:
            json.dump({"services": [{"name": "shop", "instances": 1}],
                       "instances": [{"name": f"shop-{index}", "service": "shop", "address": f"127.0.0.1:{find_free_port()}"}
                                     for index in range(len(executables))]}, file)

    def __enter__(self):
        for index, executable in enumerate(self.executables):
            self.start_process(index, executable)
        return self

    def __exit__(self, *_):
        for index in list(self.processes):
            self.kill_process(index)

    def start_process(self, index, executable):
        with open(f"shop-{index}.log", "a") as log:
            self.processes[index] = subprocess.Popen([executable, f"shop-{index}", f"127.0.0.1:{self.ports[index]}"], stderr=log)

    def kill_process(self, index):
        self.processes[index].kill()
        self.processes.pop(index).wait()

    def post_request(self, index, path, key="", body=""):
        connection = http.client.HTTPConnection("127.0.0.1", self.ports[index], timeout=40)
        try:
            connection.request("POST", path, body.encode(), {"Idempotency-Key": key})
            response = connection.getresponse()
            return response.status, json.loads(response.read() or "{}")
        finally:
            connection.close()

    def wait_for_leader(self):
        for _ in range(300):
            try:
                if 1 in (counts := [self.post_request(index, "/kernel_count")[1] for index in sorted(self.processes)]):
                    return sorted(self.processes)[counts.index(1)]
            except OSError:
                pass
            time.sleep(0.1)
        raise TimeoutError("no node runs the instance after 30 s")
