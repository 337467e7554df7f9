"""Usage: python3 -m harness DRIVER. Runs the Python file DRIVER, and exits with the status of its verdict.

internal/testing/reproductions starts it in a scratch directory, as the first process of new network, mount and PID namespaces.
So every port is free, no packet leaves the machine, and its exit ends every process and mount of the case."""
import glob, os, pathlib, runpy, signal, subprocess, sys, traceback

from harness import build
from harness.processes import run_shell
from harness.verdict import HarnessError, Verdict, require_condition

# internal/testing/reproductions has the same values. Every other status, including 0, is a harness error.
PASSED_EXIT_STATUS, REPRODUCED_EXIT_STATUS, ERROR_EXIT_STATUS = 100, 101, 3
LOG_TAIL_LINE_COUNT = 10


def raise_timeout(*_):
    raise HarnessError("the timeout of signal.alarm has expired")


def run_driver(path):
    require_condition(os.getpid() == 1, "the driver runs in the namespaces of internal/testing/reproductions")
    signal.signal(signal.SIGALRM, raise_timeout)  # The first process of a PID namespace ignores a signal that has no handler.
    run_shell("ip link set lo up && mount -t tmpfs -o size=16m tmpfs /dev/shm")
    build.case_directory = path.parent
    runpy.run_path(str(path), run_name="__main__")
    raise HarnessError(f"{path} has ended without a verdict")


try:
    run_driver(pathlib.Path(sys.argv[1]).resolve())
except Verdict as verdict:
    exit_status = PASSED_EXIT_STATUS if verdict.has_passed else REPRODUCED_EXIT_STATUS
except BaseException:
    traceback.print_exc()
    exit_status = ERROR_EXIT_STATUS
if exit_status != PASSED_EXIT_STATUS and (log_paths := sorted(glob.glob("*.log"))):
    subprocess.run(["tail", "--verbose", f"--lines={LOG_TAIL_LINE_COUNT}", *log_paths])
sys.stdout.flush()
os._exit(exit_status)  # A client thread can still be blocked.
