"""Sends four invalid requests, and lists those whose answer is no JSON error."""
import http.client, json
from cluster import IS_CONTROL, Cluster, report_result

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


def find_problem(port, method, path, body, headers):
    """Returns None if the answer is a JSON error with a code."""
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=30)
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
    problems = [find_problem(cluster.http_ports["node-1"], *request) for request in (CONTROL_REQUESTS if IS_CONTROL else REQUESTS)]
report_result([], list(filter(None, problems)))
