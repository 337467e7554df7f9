"""Another program tries to change a row of a running single copy, which must be refused. The kernel commits, and is killed. Another
program then only reads."""
import contextlib, sqlite3

from harness import IS_CONTROL, report_result
from harness.services.event_log import Cluster, set_up_case

set_up_case()
NAME = "payments-1"
with Cluster([NAME]) as cluster:
    def run_statement(sql):
        with contextlib.closing(sqlite3.connect(cluster.get_database_path(NAME), isolation_level=None)) as connection:
            connection.execute(sql).fetchall()

    cluster.start_nodes()
    cluster.run_request(NAME, "update", sql="CREATE TABLE prices (cents); INSERT INTO prices VALUES (500)")
    try:
        run_statement("UPDATE prices SET cents = 600")
        write_result = "accepted"
    except sqlite3.OperationalError as error:
        write_result = str(error)
    cluster.run_request(NAME, "update", sql="INSERT INTO events (kind, value) SELECT 'charge', cents FROM prices")
    cluster.kill_node(NAME)
    if not IS_CONTROL:
        run_statement("SELECT count(*) FROM events")
    actual = cluster.run_request(NAME, "view", sql="SELECT value FROM events WHERE kind = 'charge'")[0][0] if cluster.try_start(NAME) else "Open fails"
    cluster.print_warnings(NAME)
report_result("database is locked; 500", f"{write_result}; {actual}")
