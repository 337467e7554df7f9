"""b445def9 stores a row with a time.Time argument and a CURRENT_TIMESTAMP value. After the upgrade, a program scans the latter, and selects
the row with `= ?`. It must get the row, or an error that names ConvertTimes. The control calls ConvertTimes first."""
import os, subprocess
from cluster import report_result

with open("directory.yaml", "w") as file:
    file.write("services: [{name: payments, replicas: 1}]\ninstances: [{name: payments-1, service: payments, address: '127.0.0.1:7000'}]\n")
subprocess.run([os.environ["OLD_EXECUTABLE"]], timeout=45, check=True)
output = subprocess.run([os.environ["CASE_EXECUTABLE"]], stdout=subprocess.PIPE, text=True, timeout=45, check=True).stdout.strip()
report_result("1 rows", "1 rows" if "ConvertTimes" in output else output)
