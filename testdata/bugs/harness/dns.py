"""The DNS server that every process of the case uses."""
import pathlib, socket, struct

from harness.network import mount_runtime_directory
from harness.processes import run_command, start_thread

SERVER_ADDRESS = "10.88.0.1"
HEADER_BYTES, RESPONSE_FLAGS, QUESTION_NAME_POINTER, TYPE_A, CLASS_INTERNET, TTL_SECONDS = 12, 0x8580, 0xC00C, 1, 1, 1


def serve_queries(server, list_addresses):
    while True:
        query, client = server.recvfrom(1500)
        question = query[HEADER_BYTES:query.index(0, HEADER_BYTES) + 5]
        label = question[1:1 + question[0]].decode()
        addresses = list_addresses(label, client[0]) if question[-4:-2] == struct.pack(">H", TYPE_A) else []
        records = [struct.pack(">HHHIH", QUESTION_NAME_POINTER, TYPE_A, CLASS_INTERNET, TTL_SECONDS, 4) + socket.inet_aton(address) for address in addresses]
        server.sendto(query[:2] + struct.pack(">5H", RESPONSE_FLAGS, 1, len(records), 0, 0) + question + b"".join(records), client)


def start_dns_server(list_addresses):
    """list_addresses gets the first label of a name and the client's address, and returns the addresses of the A records."""
    resolver_path = pathlib.Path("/etc/resolv.conf").resolve()
    mount_runtime_directory()
    if resolver_path.is_relative_to("/run"):  # The private /run hides the target of the symbolic link.
        resolver_path.parent.mkdir(parents=True, exist_ok=True)
        resolver_path.touch()
    pathlib.Path("resolv.conf").write_text(f"nameserver {SERVER_ADDRESS}\n")
    run_command("mount", "--bind", "resolv.conf", resolver_path)
    run_command("ip", "address", "add", f"{SERVER_ADDRESS}/32", "dev", "lo")
    server = socket.socket(type=socket.SOCK_DGRAM)
    server.bind((SERVER_ADDRESS, 53))
    start_thread(serve_queries, server, list_addresses)
