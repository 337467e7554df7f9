"""Requests to the test programs. A reply is {"value": ...}, or {"code": ..., "error": ...}. An address has the form HOST:PORT."""
import contextlib, http.client, json, socket, urllib.error, urllib.parse, urllib.request

NO_RESPONSE = "no_response"
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class ReplyError(Exception):
    def __init__(self, reply):
        super().__init__(reply["error"])
        self.code = reply["code"]


def read_page(address, path, timeout):
    """Raises OSError unless the status code is 2xx."""
    return OPENER.open(f"http://{address}/{path}", timeout=timeout).read().decode()


def get_reply_value(address, path, parameters, timeout):
    """Raises ReplyError for the reply's error, and OSError without a reply."""
    reply = json.loads(read_page(address, f"{path}?{urllib.parse.urlencode(parameters)}", timeout))
    if "error" in reply:
        raise ReplyError(reply)
    return reply["value"]


def send_http(address, method, path, body=None, key=None, headers=None, timeout=60):
    """Returns the status code and the decoded body. body is sent as JSON unless it is bytes. key is the Idempotency-Key."""
    data = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
    request = urllib.request.Request(f"http://{address}{path}", data, {**(headers or {}), **({"Idempotency-Key": key} if key else {})}, method=method)
    try:
        response = OPENER.open(request, timeout=timeout)
    except urllib.error.HTTPError as error:
        response = error
    return response.status, json.loads(response.read() or "null")


def post_json(address, path, body, timeout):
    """Returns the reply, which has the code NO_RESPONSE after a transport error. address can also be the path of a Unix socket, NAME.socket."""
    with contextlib.closing(http.client.HTTPConnection(address, timeout=timeout)) as connection:
        try:
            if address.endswith(".socket"):
                connection.sock = socket.socket(socket.AF_UNIX)
                connection.sock.settimeout(timeout)
                connection.sock.connect(address)
            connection.request("POST", path, json.dumps(body))
            return json.load(connection.getresponse())
        except (OSError, http.client.HTTPException) as error:
            return {"code": NO_RESPONSE, "error": f"no response: {error!r}"}
