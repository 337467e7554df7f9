"""The application keeps the pool of PgBouncer busy, so that each statement waits about 3 s for a server. A call must be slow, but be sent."""
import pathlib, subprocess, time

from harness import IS_CONTROL, report_result, wait_or_raise
from harness.polling import wait_until
from harness.processes import start_process
from harness.services.postgresql import Cluster, Server, set_up_case
from harness.services.postgresql.servers import UNPRIVILEGED_PREFIX, get_data_path, get_program_path

POOL_SIZE, TRANSACTION_SECONDS = 4, 0.5
CLIENT_COUNT = POOL_SIZE * (3 if IS_CONTROL else 7)  # Trigger: the wait for a server is 3 s instead of 1 s.
POOL_URL = "postgres://test@127.0.9.5:6432/postgres?sslmode=disable"

set_up_case()
server = Server().create_database()
(users_path := get_data_path("users.txt")).write_text('"test" ""\n')
(settings_path := get_data_path("pgbouncer.ini")).write_text(f"""[databases]
postgres = host={server.host}
[pgbouncer]
listen_addr = 127.0.9.5
unix_socket_dir =
auth_type = trust
auth_file = {users_path}
pool_mode = transaction
default_pool_size = {POOL_SIZE}
max_client_conn = 500
""")
start_process("pgbouncer", [*UNPRIVILEGED_PREFIX, "/usr/sbin/pgbouncer", settings_path], cwd="/")
wait_or_raise(lambda: subprocess.run([get_program_path("pg_isready"), "-q", "-d", POOL_URL]).returncode == 0, 30, "PgBouncer starts")
with Cluster(POOL_URL + "&default_query_exec_mode=exec") as cluster:
    cluster.start_services()
    cluster.wait_for_call(cluster.commit_call("before"))
    pathlib.Path("load.sql").write_text(f"SELECT pg_sleep({TRANSACTION_SECONDS});\n" * 1000)
    clients = [start_process("psql", [get_program_path("psql"), "-Xq", "-d", POOL_URL, "-f", "load.sql"], stdout=subprocess.DEVNULL)
               for _ in range(CLIENT_COUNT)]
    time.sleep(3)
    cluster.get_value("client", "call", 30, Method="charge", Key="deposit")
    wait_or_raise(lambda: server.count_outbox_rows() == 0, 40, "the kernel has the call")
    wait_until(lambda: cluster.count_charges("deposit"), 20)
    charge_count = cluster.count_charges("deposit")
    for client in clients:
        client.kill()
    wait_or_raise(lambda: cluster.count_charges("deposit"), 30, "the call is done after the load")
    report_result({"charge_count": 1}, {"charge_count": charge_count})
