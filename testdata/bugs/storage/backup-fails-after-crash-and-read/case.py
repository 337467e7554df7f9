"""Another program tries to write to a running single copy, which must be refused, and reads it after a crash. The control omits that read."""
import sqlite3, subprocess

from harness import IS_CONTROL, report_result
from harness.services.sql_pipe import Service, set_up_case

set_up_case()


def run_other_program(sql):
    connection = sqlite3.connect("shop.db", isolation_level=None)
    connection.execute(sql).fetchall()
    connection.close()


service = Service()
service.run_statement("CREATE TABLE accounts (balance); INSERT INTO accounts VALUES (100)")
try:
    run_other_program("UPDATE accounts SET balance = 0")
    write_result = "accepted"
except sqlite3.OperationalError as error:
    write_result = str(error)
service.run_statement("UPDATE accounts SET balance = balance - 60")
service.process.kill()
service.process.wait()
if not IS_CONTROL:
    run_other_program("SELECT count(*) FROM accounts")
backup = subprocess.run(["bin/callkernel", "backup", "--database", "shop.db", "backup.db"], capture_output=True, text=True)
assert Service().run_statement("SELECT balance FROM accounts")["rows"] == [[40]]
backup_result = backup.stderr if backup.returncode else sqlite3.connect("backup.db").execute("SELECT balance FROM accounts").fetchall()
report_result("database is locked; [(40,)]", f"{write_result}; {backup_result}")
