"""Another program changes a row of a running single copy. The kernel is killed before its next commit. Another program then only
reads. In the control the kernel commits once more."""
import contextlib, sqlite3
from cluster import IS_CONTROL, Cluster, report_result

NAME = "payments-1"
with Cluster([NAME]) as cluster:
    def run_statement(sql):
        with contextlib.closing(sqlite3.connect(cluster.get_database_path(NAME), isolation_level=None)) as connection:
            connection.execute(sql).fetchall()

    cluster.start_processes()
    cluster.run_request(NAME, "update", sql="CREATE TABLE prices (cents); INSERT INTO prices VALUES (500)")
    run_statement("UPDATE prices SET cents = 600")
    if IS_CONTROL:
        cluster.run_request(NAME, "update", sql="INSERT INTO events (kind, value) SELECT 'charge', cents FROM prices")
    cluster.kill_process(NAME)
    run_statement("SELECT count(*) FROM events")
    actual = cluster.run_request(NAME, "view", sql="SELECT cents FROM prices")[0][0] if cluster.try_start(NAME) else "Open fails"
    cluster.print_warnings(NAME)
report_result(600, actual)
