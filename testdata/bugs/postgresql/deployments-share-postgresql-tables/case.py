"""Two deployments use one PostgreSQL database. Staging has a role and a schema of its own, and the default search path.
It must be refused, or else each call must run in the deployment that has made it."""
import os, time

from harness import IS_CONTROL, log_event, report_result, require_condition, wait_or_raise, wait_until
from harness.cli import run_callkernel
from harness.directory import build_host_entry, get_service_name, write_json
from harness.processes import is_running, read_log
from harness.services.postgresql import ADDRESSES, Cluster, Server, set_up_case
from harness.services.postgresql.servers import APPLICATION_SCHEMA

CALL_COUNT, STAGING_ADDRESSES = 30, {"booking-9": "127.0.2.1", "payments-9": "127.0.2.2"}

def get_url(role):
    return server.get_url().replace("test@", f"{role}@")

def start_staging():
    """Returns False if Open refuses the tables."""
    os.mkdir("staging")
    write_json("staging/directory.json", {
        "services": [{"name": get_service_name(node), "instances": 1, "keyed": True, "replicas": 1} for node in STAGING_ADDRESSES],
        "instances": [build_host_entry(node, address) for node, address in STAGING_ADDRESSES.items()]})
    ADDRESSES.update(STAGING_ADDRESSES)
    for node, address in STAGING_ADDRESSES.items():
        cluster.start_process(node, ["../bin/service", "-name", node, "-service", get_service_name(node), "-http", f"{address}:7200",
                                     "-driver", cluster.driver, "-url", get_url("staging")], cwd="staging")
        wait_or_raise(lambda: not is_running(cluster.processes[node]) or "value" in cluster.send_command(node, "list_instances"), 30, f"{node} starts")
        if not is_running(cluster.processes[node]):
            require_condition(not IS_CONTROL and "open the tables of callkernelpg" in read_log(node), f"Open has refused {node}")
            log_event(read_log(node))
            return False
    require_condition(run_callkernel("init", "--all", "--insecure", "--directory", "staging/directory.json").returncode == 0, "init succeeds")
    for node in STAGING_ADDRESSES:
        cluster.wait_for_leader([node])
    return True

def count_charges(callee, caller):
    return sum(cluster.get_value(callee, "count_charges", Key=f"{caller}-{index}") for index in range(CALL_COUNT))

set_up_case()
server = Server().create_database()
server.run_sql(f"""CREATE ROLE production LOGIN IN ROLE pg_read_all_data, pg_write_all_data; GRANT CREATE ON SCHEMA public TO production;
    CREATE ROLE staging LOGIN IN ROLE pg_read_all_data, pg_write_all_data; CREATE SCHEMA AUTHORIZATION staging;
    SET search_path = staging; {APPLICATION_SCHEMA}""")
if IS_CONTROL:  # The trigger is that the search path of staging includes the schema of production.
    server.run_sql("ALTER ROLE staging SET search_path = staging")
with Cluster(get_url("production")) as cluster:
    cluster.start_services()
    has_staging = start_staging()
    for index in range(CALL_COUNT):
        for deployment, process in [("production", "client"), *[("staging", "booking-9")] * has_staging]:
            cluster.get_value(process, "call", Method="charge", Key=f"{deployment}-{index}")
            time.sleep(0.04)
    wait_until(lambda: server.run_sql("SELECT count(*) FROM public.callkernel_calls WHERE state = 'pending'") == "0", 10)
    report_result({"misrouted_count": 0, "lost_count": 0}, {
        "misrouted_count": count_charges("payments-1", "staging") + (count_charges("payments-9", "production") if has_staging else 0),
        "lost_count": CALL_COUNT - count_charges("payments-1", "production")})
