"""Starts, stops and measures processes."""
import pathlib, re, signal, subprocess, threading


def run_command(*arguments, **options):
    """Returns the standard output, and raises after a nonzero exit status."""
    return subprocess.run(arguments, check=True, stdout=subprocess.PIPE, text=True, **options).stdout.strip()


def run_shell(command, input_text=None):
    subprocess.run(command, shell=True, check=True, input=input_text, text=True)


def start_thread(function, *arguments):
    (thread := threading.Thread(target=function, args=arguments, daemon=True)).start()
    return thread


def start_process(name, command, **options):
    """Appends the standard error of command to the log of name."""
    with open(f"{name}.log", "a") as log_file:
        return subprocess.Popen(command, stderr=log_file, **options)


def is_running(process):
    return process is not None and process.poll() is None


def read_log(name):
    return pathlib.Path(f"{name}.log").read_text()


def read_memory_mib(process, field):
    """field is VmRSS for the resident memory, or VmHWM for its peak."""
    return int(re.search(rf"{field}:\s*(\d+)", pathlib.Path(f"/proc/{process.pid}/status").read_text())[1]) >> 10


def bind_directories(command, sources_by_target):
    """Returns a command that runs command in its own mount namespace, with these bind mounts."""
    mounts = "".join(f"mount --bind '{source}' '{target}' && " for target, source in sources_by_target.items())
    return ["unshare", "--mount", "sh", "-c", mounts + 'exec "$@"', "sh", *command]


class ProcessGroup:
    """The running processes of a cluster, by the name of their node. The end of a with statement kills them."""

    shutdown_timeout = None

    def __init__(self):
        self.processes = {}

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for node in list(self.processes):
            self.kill_node(node)

    def start_process(self, node, command, **options):
        self.processes[node] = start_process(node, command, **options)

    def stop_node(self, node, signal_number=signal.SIGTERM):
        """Returns the exit status."""
        self.processes[node].send_signal(signal_number)
        self.processes[node].wait(self.shutdown_timeout)
        return self.processes.pop(node).returncode

    def kill_node(self, node):
        self.stop_node(node, signal.SIGKILL)
