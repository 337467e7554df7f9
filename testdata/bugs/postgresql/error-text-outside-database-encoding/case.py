"""A call fails with a text that the encoding of the caller's PostgreSQL database lacks. Its result must arrive."""
import os, pathlib

from harness import IS_CONTROL, report_result
from harness.services.postgresql import Cluster, Server, set_up_case
from harness.services.postgresql.servers import APPLICATION_SCHEMA

set_up_case()
server = Server().create_database()
server.run_sql("CREATE DATABASE western TEMPLATE template0 ENCODING WIN1252")
url = server.get_url().replace("/postgres?", "/western?") + "&client_encoding=UTF8"
server.get_url = lambda: url
server.run_sql(APPLICATION_SCHEMA)
os.environ["CITY"] = "Malmö" if IS_CONTROL else "Łódź"  # Trigger.
with Cluster(url) as cluster:
    cluster.start_services()
    pathlib.Path("decline-address").touch()
    call_id = cluster.commit_call("address")
    cluster.wait_for_call(call_id, 15)
    report_result({"state": "failed", "hook_commit_count": 1},
                  {"state": server.get_call_state(call_id), "hook_commit_count": int(server.run_sql("SELECT count(*) FROM results"))})
