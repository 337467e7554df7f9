"""A reader is open during a clean Shutdown. Another program then changes one row of the stopped database."""
import contextlib, sqlite3, threading, time

from harness import IS_CONTROL, report_result
from harness.processes import read_log
from harness.services.event_log import Cluster, set_up_case

set_up_case()


def run_variant(name, reader_kind):
    with Cluster([name]) as cluster:
        cluster.start_nodes()
        cluster.run_request(name, "update", sql="CREATE TABLE prices (cents); INSERT INTO prices VALUES (500)")
        with contextlib.ExitStack() as readers:
            if reader_kind == "view" and not IS_CONTROL:
                threading.Thread(target=lambda: cluster.send_request(name, "view", sql="SELECT * FROM prices", work_ms=3000)).start()
                time.sleep(0.5)
            elif not IS_CONTROL:  # The connection is idle: it has no open transaction.
                reader = readers.enter_context(contextlib.closing(sqlite3.connect(f"file:{cluster.get_database_path(name)}?mode=ro", uri=True)))
                reader.execute("SELECT * FROM prices").fetchall()
            cluster.stop_node(name)
        if "shutdown: <nil>" not in read_log(name):
            raise RuntimeError("Shutdown has not returned nil")
        with contextlib.closing(sqlite3.connect(cluster.get_database_path(name), isolation_level=None)) as writer:
            writer.execute("UPDATE prices SET cents = 600")
        cluster.start_node(name)
        if cluster.wait_for_start(name):
            return cluster.run_request(name, "view", sql="SELECT cents FROM prices")[0][0]
        print(read_log(name).splitlines()[-1])
        return "Open fails"


report_result("View: 600; other program: 600", f"View: {run_variant('payments-1', 'view')}; other program: {run_variant('payments-2', 'program')}")
