import http.server, threading, time

from harness import IS_CONTROL
from harness.services.workflow import run_case, set_up_case

set_up_case()
charged_keys = set()


class ProviderHandler(http.server.BaseHTTPRequestHandler):
    """Charges once per idempotency key, and does not answer within the client's timeout."""

    def do_POST(self):
        charged_keys.add(self.path)
        time.sleep(3)


def execute_case(cluster):
    provider = http.server.ThreadingHTTPServer(("127.0.0.1", 0), ProviderHandler)
    threading.Thread(target=provider.serve_forever, daemon=True).start()
    if IS_CONTROL:
        cluster.set_flag("context-timeout")
    call_id = cluster.submit_booking("b1", detail=f"http://127.0.0.1:{provider.server_port}/charge")
    cluster.wait_for_progress(call_id, "awaiting confirmation")
    time.sleep(7)  # After 5 s the wait leaves memory, so the signal starts a new attempt.
    cluster.send_signal(call_id, "card-confirmation", "charged")
    status = cluster.wait_for_result(call_id)
    print("status:", status)
    return ("done", ["charge:card"]), (status["state"], ["charge:card"] * len(charged_keys) + cluster.list_effects("payments", "b1"))


run_case(execute_case)
