# A node without a route denied a client's running call

- **Found by:** a model tester.
- **Symptom:** During a deploy that exposed a method, the read, cancel and signal of its call got 404 at the older nodes.
- **Cause:** A node served only calls of the methods that it exposed itself, to hide the service's own calls.
- **Fix:** It also serves a call that has the requesting client as its owner. Only the response needs the route, and gets 503 without it.
- **Tests:** `testdata/bugs/http/old-node-denies-call-of-new-route`, which CI runs.
