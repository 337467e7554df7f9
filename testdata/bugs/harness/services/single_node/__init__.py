"""The service shop on one node, which is reached only through callkernelhttp. The case supplies its handlers and routes."""
import socket

from harness.build import build_program, get_case_path
from harness.http_client import send_http
from harness.polling import set_default_interval, wait_or_raise
from harness.processes import ProcessGroup
from harness.services import list_sources
from harness.verdict import require_condition

NODE, HTTP_HOST, HTTP_PORT = "shop-1", "127.0.0.1", 8001


def set_up_case():
    set_default_interval(0.1)
    build_program([*list_sources("single_node", "main.go"), get_case_path("case.go")])


def is_listening():
    with socket.socket() as probe:
        return probe.connect_ex((HTTP_HOST, HTTP_PORT)) == 0


class Server(ProcessGroup):
    def __init__(self):
        super().__init__()
        self.start_node()

    def start_node(self):
        self.start_process(NODE, ["bin/service", f"{HTTP_HOST}:{HTTP_PORT}"])
        wait_or_raise(is_listening, 30, "the server starts")

    def restart_node(self):
        self.kill_node(NODE)
        self.start_node()

    def post_request(self, path, key, body):
        """Returns the status code and the decoded body. body is sent as JSON unless it is bytes."""
        return send_http(f"{HTTP_HOST}:{HTTP_PORT}", "POST", path, body, key)

    def get_call(self, path, key, body):
        """Returns the call that the request makes or repeats."""
        call = self.post_request(path, key, body)[1]
        require_condition("state" in call, f"the call is accepted: {call}")
        return call

    def get_response(self, path, key, body):
        call = self.get_call(path, key, body)
        require_condition(call["state"] == "done" and call["response"], f"the call is done with a response: {call}")
        return call["response"]
