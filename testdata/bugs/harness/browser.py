"""Drives a headless chromium through its debugging pipe."""
import json, subprocess


class Browser:
    def __enter__(self):
        self.process = subprocess.Popen(
            "exec chromium --headless --no-sandbox --no-proxy-server --disable-component-update --disable-background-networking --no-first-run "
            "--host-resolver-rules='MAP * ~NOTFOUND, EXCLUDE 127.*' --window-size=1320,1000 --user-data-dir=profile --remote-debugging-pipe "
            "3<&0 4>&1 </dev/null >/dev/null 2>&1", shell=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.request_id, self.session = 0, {}
        target = self.send_command("Target.createTarget", url="about:blank")
        self.session = self.send_command("Target.attachToTarget", flatten=True, **target)
        return self

    def __exit__(self, *_):
        self.process.terminate()
        self.process.wait()

    def send_command(self, method, **parameters):
        self.request_id += 1
        self.process.stdin.write(json.dumps({"id": self.request_id, "method": method, "params": parameters, **self.session}).encode() + b"\0")
        self.process.stdin.flush()
        while True:
            message = bytearray()
            while (byte := self.process.stdout.read(1)) not in (b"\0", b""):
                message += byte
            if (reply := json.loads(message)).get("id") == self.request_id:
                return reply["result"]

    def open_page(self, url):
        self.send_command("Page.navigate", url=url)

    def evaluate_expression(self, expression):
        return self.send_command("Runtime.evaluate", expression=expression, returnByValue=True)["result"].get("value")

    def get_text(self, selector="main"):
        return self.evaluate_expression(f"document.querySelector({json.dumps(selector)})?.innerText") or ""
