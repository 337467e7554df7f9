"""Sends four invalid requests, and lists those whose answer is no JSON error."""
import http.client, json

from harness import IS_CONTROL, report_result
from harness.services.gateway import Cluster, set_up_case

set_up_case()
REQUESTS = [
    ("POST", "/calls/booking.upload", b"null", {}),
    ("GET", "/calls/", None, {}),
    ("GET", "/queries/booking.count_effects", None, {}),
    ("POST", "/calls/booking.upload", b"{}", {"Origin": "https://shop.example"}),
]
CONTROL_REQUESTS = [
    ("POST", "/calls/booking.upload", b"[]", {}),
    ("GET", "/calls/x", None, {}),
    ("POST", "/queries/booking.count_effects", None, {}),
    ("POST", "/calls/booking.upload", b"{}", {}),
]


def find_problem(address, method, path, body, headers):
    """Returns None if the answer is a JSON error with a code."""
    connection = http.client.HTTPConnection(address, timeout=30)
    connection.request(method, path, body, {"Authorization": "Bearer placeholder-token-of-shop", "Idempotency-Key": "1", **headers})
    try:
        response = connection.getresponse()
        return None if json.load(response)["error"]["code"] else f"{method} {path}: no code"
    except http.client.RemoteDisconnected:
        return f"{method} {path}: the connection was closed"
    except json.JSONDecodeError:
        return f"{method} {path}: {response.status} as {response.getheader('Content-Type')}"


with Cluster() as cluster:
    cluster.start_nodes()
    problems = [find_problem(cluster.http_addresses["node-1"], *request) for request in (CONTROL_REQUESTS if IS_CONTROL else REQUESTS)]
report_result([], list(filter(None, problems)))
