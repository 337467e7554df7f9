"""Connections to the test's own node stall in their TLS handshake while a real peer connects. CONTROL=1 leaves them without any data,
which the node handles."""
import contextlib, os, resource, socket, ssl, time

from harness import IS_CONTROL, HarnessError, wait_until
from harness.services.tls_nodes import Node, all_nodes, create_nodes, run_case, set_up_case, start_nodes, write_directory

set_up_case()
CONNECTION_COUNT = int(os.environ.get("CONNECTION_COUNT", 1000))

def build_client_hello():
    output = ssl.MemoryBIO()
    with contextlib.suppress(ssl.SSLWantReadError):
        ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT).wrap_bio(ssl.MemoryBIO(), output, server_hostname="payments-1").do_handshake()
    return output.read()

def run_stalled_handshakes():
    # The node dials its three witnesses itself, which needs no inbound slot. So some of the callers must not be witnesses.
    payments, audit, callers = Node("payments-1"), Node("audit-1"), create_nodes("booking", 6)
    write_directory([{"name": "booking", "replicas": 1}], all_nodes)
    start_nodes([payments, audit])
    audit.get_value("wait_for_call", CallID=audit.get_value("call", Key="before"))
    time.sleep(5)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    first_bytes, connections = b"" if IS_CONTROL else build_client_hello(), []
    for _ in range(CONNECTION_COUNT):
        connections.append(socket.create_connection((payments.address, 7000), timeout=5))
        connections[-1].sendall(first_bytes)
    start_time_ms = time.time() * 1000
    start_nodes(callers)
    for caller in callers:
        with contextlib.suppress(HarnessError):  # A new database waits for its connection to payments. The result counts a missing call.
            caller.get_value("call", Key=caller.name)
    wait_until(lambda: len(payments.list_keys()) > len(callers), 90)
    delays = {row["key"]: round((row["unix_milliseconds"] - start_time_ms) / 1000, 1) for row in payments.get_value("view")[1:]}
    return (len(delays) == len(callers) and max(delays.values()) < 10, f"each of {len(callers)} new peers completes a call within 10 s",
            f"seconds per peer, behind {CONNECTION_COUNT} connections={delays}")

run_case(run_stalled_handshakes)
