"""b445def9 stores a time.Time argument in a JSONB document. After the upgrade, without ConvertTimes, a lookup with the same argument must still
find the row. The control stores the document as JSON text."""
import subprocess

from harness import IS_CONTROL, report_result
from harness.build import build_program, get_case_path

build_program([get_case_path("case.go")], "bin/program")
build_program([get_case_path("old.go")], "bin/old-service", "b445def9")

with open("directory.yaml", "w") as file:
    file.write("services: [{name: payments, replicas: 1}]\ninstances: [{name: payments-1, service: payments, address: '127.0.0.1:7000'}]\n")
subprocess.run(["bin/old-service", "json_object" if IS_CONTROL else "jsonb_object"], timeout=45, check=True)
report_result(1, int(subprocess.run(["bin/program"], stdout=subprocess.PIPE, text=True, timeout=45, check=True).stdout))
