"""Changes every process from Open to OpenNode under load, kills and pauses, and then checks the rows and the gauges.
The environment variables SEED, DURATION, REPLICAS, SCHEMA_VERSION and ROLLBACK select variants. It has no control."""
import collections, json, os, random, re, shutil, signal, threading, time

from harness import wait_until
from harness.directory import write_json
from harness.http_client import ReplyError
from harness.services.open_modes import run_case, set_up_case

set_up_case()
DURATION = float(os.environ.get("DURATION", 60))
GAUGE_PATTERN = re.compile(r"^callkernel_(?:open_|active_|failing_|retrying_|suspended_|pending_|credit_used).* (?!0$)\S+$", re.M)


def send_calls(deployment, client_index, history, stop):
    while not stop.wait(.005):
        key = f"{random.choice(['ok', 'ok', 'fail'])}-{client_index}-{time.time_ns()}"
        instance = random.choice(deployment.instances[:3])
        node = random.choice([instance, instance, random.choice(deployment.nodes[:3])])
        entry = history[key] = {"commit": "unknown"}
        try:
            call_id = deployment.send_request(node, "call", instance=instance, key=key)
            entry["commit"] = "confirmed"
            if random.random() < .2:
                time.sleep(random.random() * .04)
                entry["is_stopped"] = deployment.send_request(node, "cancel", instance=instance, id=call_id)
        except ReplyError as error:
            if entry["commit"] == "unknown" and error.code not in ("commit_unknown", "sync_failed"):
                entry["commit"] = "refused"
        except Exception:  # The connection has failed.
            pass


def list_violations(history, effects):
    for key, entry in history.items():
        rows = sorted(effects[key])
        cancelled = [["result:cancelled", "sent"], ["charge", "refund", "result:cancelled", "sent"]]
        finished = [["charge", "refund", "result:failed", "sent"] if key.startswith("fail") else ["booked", "charge", "result:done", "sent"]]
        committed = {True: cancelled, False: finished, None: cancelled + finished}[entry.get("is_stopped")]
        if rows not in {"confirmed": committed, "refused": [[]], "unknown": committed + [[]]}[entry["commit"]]:
            yield key, entry, rows


def execute_case(deployment):
    if replica_count := int(os.environ.get("REPLICAS", 0)):
        for node in deployment.nodes:
            deployment.kill_node(node)
        shutil.rmtree("data")
        directory = json.load(open("directory.yaml"))
        write_json("directory.yaml", {**directory, "services": [{"name": name, "replicas": replica_count} for name in ("booking", "payments")]})
        for node in deployment.nodes:
            deployment.start_node(node)
        deployment.wait_until_ready()
    faults, history, stop, arguments = random.Random(os.environ.get("SEED")), {}, threading.Event(), collections.defaultdict(list)
    clients = [threading.Thread(target=send_calls, args=(deployment, index, history, stop), daemon=True) for index in range(10)]
    for client in clients:
        client.start()
    start_time, fault_count, exits = time.time(), 0, []
    while (progress := (time.time() - start_time) / DURATION) < 1:
        victims, fault = faults.sample(deployment.nodes, faults.choice([1, 1, 2, 3])), faults.choice([signal.SIGKILL, signal.SIGTERM, signal.SIGSTOP])
        for node in victims:
            if deployment.processes[node].poll() is not None:
                exits.append((node, open(f"{node}.log").readlines()[-1]))
            deployment.processes[node].send_signal(fault) if fault == signal.SIGSTOP else deployment.stop_node(node, fault)
        for node in victims:
            time.sleep(faults.random() * 2)
            if fault == signal.SIGSTOP:
                deployment.processes[node].send_signal(signal.SIGCONT)
                continue
            if faults.random() < progress + .2:
                arguments[node] = ["-node", "-schema-version", os.environ.get("SCHEMA_VERSION", "0")]
            elif os.environ.get("ROLLBACK"):
                arguments[node] = []
            deployment.start_node(node, *arguments[node])
        fault_count += len(victims)
        time.sleep(.3 + faults.random())
    stop.set()
    for client in clients:
        client.join()
    print("faults:", fault_count, "under OpenNode:", [node for node in arguments if arguments[node]], "exits:", exits)
    if not wait_until(lambda: all(map(deployment.is_ready, deployment.nodes)), 20):
        return "ready", deployment.get_status_text()
    list_gauges = lambda: [line for node in deployment.nodes for line in GAUGE_PATTERN.findall(deployment.read_admin_path(node, "metrics"))]
    wait_until(lambda: not list_gauges(), 20)
    effects = collections.defaultdict(list)
    for instance in deployment.instances:
        for key, effect in deployment.send_to_instance(instance, "effects")["rows"]:
            effects[key].append(effect)
    print(collections.Counter((entry["commit"], entry.get("is_stopped")) for entry in history.values()))
    return [], list(list_violations(history, effects))[:5] + list_gauges() + exits


run_case(execute_case, has_listed_instances=True)
