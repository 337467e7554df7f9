"""Kills the node trucks-1 during the first Setup of its instance, and submits a call for its shards after the failover.
In the control, Setup returns at once, and the instance has run a call before the kill."""
import glob, os, pathlib, subprocess, time

from harness import IS_CONTROL, report_result
from harness.build import build_program, get_case_path

build_program([get_case_path("case.go")], "bin/program")
EXPECTED = "the call ran on trucks-1"
shards = {"trucks-1": "0-1021", "trucks-2": "1022", "trucks-3": "1023"}
pathlib.Path("directory.yaml").write_text("instances:\n" + "".join(
    f'  - {{name: {name}, service: trucks, address: "127.0.0.{2 + index}:7000", shards: "{shards[name]}"}}\n' for index, name in enumerate(shards)))
processes = {}


def wait_for_file(pattern):
    deadline = time.monotonic() + 60
    while not glob.glob(pattern):
        assert time.monotonic() < deadline, f"no file matches {pattern}"
        time.sleep(0.05)


def submit_call(key):
    print(key, file=processes["trucks-2"].stdin, flush=True)
    result = processes["trucks-2"].stdout.readline().strip()
    assert result, "trucks-2 has exited"
    return result


try:
    for name in shards:
        os.mkdir(name)
        setup_duration = "1m" if name == "trucks-1" and not IS_CONTROL else "0s"
        processes[name] = subprocess.Popen(["bin/program", "-name", name, "-setup-duration", setup_duration],
                                           stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    wait_for_file("trucks-1-on-trucks-1")
    time.sleep(3)
    assert not IS_CONTROL or submit_call("order-0") == EXPECTED
    processes["trucks-1"].kill()
    wait_for_file("trucks-1-on-trucks-[23]")
    actual = submit_call("order-1")
finally:
    for process in processes.values():
        process.kill(), process.wait()
report_result(EXPECTED, actual)
