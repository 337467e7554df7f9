"""Another program writes to a stopped single copy and reads during its start, which must wait and name that reader.
After a crash it checkpoints with TRUNCATE. The control omits that checkpoint."""
import json, signal, sqlite3, subprocess

from harness import IS_CONTROL, report_result
from harness.services.sql_pipe import set_up_case

set_up_case()


def start_service():
    return subprocess.Popen(["bin/service", "shop.db"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)


def run_statement(process, sql):
    print(json.dumps({"SQL": sql}), file=process.stdin, flush=True)
    line = process.stdout.readline()
    if not line:
        return process.stderr.read()
    return json.loads(line)["error"] or json.loads(line)["rows"]


signal.alarm(120)  # The reads from the service have no timeout.
service = start_service()
assert run_statement(service, "CREATE TABLE accounts (balance); INSERT INTO accounts VALUES (100)") is None
service.stdin.close()
assert service.wait() == 0

reader, writer = (sqlite3.connect("shop.db", isolation_level=None) for _ in range(2))
reader.execute("BEGIN")
reader.execute("SELECT * FROM accounts").fetchall()
writer.execute("UPDATE accounts SET balance = 40")
writer.close()
service = start_service()
assert any("another program is reading" in line for line in service.stderr)
reader.close()
assert run_statement(service, "SELECT balance FROM accounts") == [[40]]
service.kill()
service.wait()

tool = sqlite3.connect("shop.db", isolation_level=None)
assert tool.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
if not IS_CONTROL:
    tool.execute("PRAGMA wal_checkpoint(TRUNCATE)").fetchall()
tool.close()

results = []
for _ in range(2):
    service = start_service()
    results.append(run_statement(service, "SELECT balance FROM accounts"))
    service.kill()
    service.wait()
report_result([[[40]]] * 2, results)
