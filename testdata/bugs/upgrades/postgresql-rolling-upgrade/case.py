"""Services with callkernelpg are upgraded from 6209476b under load, on the tables of that release. One node is rolled back on the way."""
import itertools, os, shutil, threading, time

from harness import log_event, report_result, wait_or_raise
from harness.build import build_program
from harness.processes import start_thread
from harness.services import list_sources
from harness.services.postgresql import BOOKING_NODES, PAYMENTS_NODES, Cluster, Server, set_up_case

def select_release(release):
    shutil.copy(f"bin/service-{release}", "bin/service.new")
    os.replace("bin/service.new", "bin/service")

def run_client():
    for index in itertools.takewhile(lambda _: not is_stopping.is_set(), itertools.count()):
        call_id = cluster.commit_call(f"slot-{index}", "reserve", DelayMs=20 * (index % 2))
        if index % 4 == 1:
            cluster.get_value("client", "cancel", ID=call_id)
        time.sleep(0.005)

def count_rows(source):
    return int(server.run_sql(f"SELECT count(*) FROM {source}"))

def wait_for_progress():
    first_count = count_rows("results")
    wait_or_raise(lambda: count_rows("results") >= first_count + 50, 60, "calls finish")

def deploy_release(release, nodes):
    select_release(release)
    for node in nodes:
        cluster.kill_node(node)
        cluster.start_nodes([node])
        cluster.wait_until_healthy()
        wait_for_progress()

def move_instance(nodes, is_expected):
    """Restarts the leader, each time with its own release, until is_expected accepts the next one."""
    while not is_expected(leader := cluster.wait_for_leader(nodes)):
        deploy_release("new" if leader == nodes[0] else "old", [leader])
    wait_for_progress()

set_up_case()
os.rename("bin/service", "bin/service-new")
build_program(list_sources("postgresql", "main.go"), "bin/service-old", "6209476b")
select_release("old")
server, is_stopping = Server().create_database(), threading.Event()
with Cluster(server.get_url()) as cluster:
    cluster.start_services()
    client = start_thread(run_client)
    for nodes in (BOOKING_NODES, PAYMENTS_NODES):
        deploy_release("new", nodes[:1])
        move_instance(nodes, lambda leader: leader == nodes[0])
        deploy_release("old", nodes[:1])
        deploy_release("new", nodes)
    was_client_running = client.is_alive()
    is_stopping.set()
    client.join()
    wait_or_raise(lambda: count_rows("callkernel_calls WHERE state = 'pending'") == 0, 60, "no call is pending")
    log_event(server.run_sql("SELECT state, count(*) FROM callkernel_calls GROUP BY state").split())
    report_result({"was_client_running": True, "wrong_call_count": 0, "schema_version": "1"}, {
        "was_client_running": was_client_running, "schema_version": server.run_sql("TABLE callkernel_schema"),
        "wrong_call_count": count_rows("""bookings JOIN callkernel_calls ON id = charge
            LEFT JOIN (SELECT key, count(*) AS hook_count FROM results GROUP BY key) hooks USING (key)
            LEFT JOIN (SELECT key, count(*) AS effect_count FROM reservations GROUP BY key) effects USING (key)
            WHERE state NOT IN ('done', 'cancelled') OR hook_count IS DISTINCT FROM 1 OR coalesce(effect_count, 0) <> (state = 'done')::int""")})
