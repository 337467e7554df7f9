"""b445def9 stores a row with a time.Time argument and a CURRENT_TIMESTAMP value. After the upgrade, a program scans the latter, and selects
the row with `= ?`. It must get the row, or an error that names ConvertTimes. The control calls ConvertTimes first."""
import subprocess

from harness import report_result
from harness.build import build_program, get_case_path

build_program([get_case_path("case.go")], "bin/program")
build_program([get_case_path("old.go")], "bin/old-service", "b445def9")

with open("directory.yaml", "w") as file:
    file.write("services: [{name: payments, replicas: 1}]\ninstances: [{name: payments-1, service: payments, address: '127.0.0.1:7000'}]\n")
subprocess.run(["bin/old-service"], timeout=45, check=True)
output = subprocess.run(["bin/program"], stdout=subprocess.PIPE, text=True, timeout=45, check=True).stdout.strip()
report_result("1 rows", "1 rows" if "ConvertTimes" in output else output)
