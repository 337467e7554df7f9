// Command workflow is one node of the service booking or payments. The case or a file of scenarios/ defines registerHandlers.
package main

import (
	"context"
	"errors"
	"flag"
	"log"
	"net/http"
	"net/url"
	"os"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

// Request is the request of every method.
type Request struct {
	Booking string `json:"booking"`
	Detail  string `json:"detail"`
}

var (
	// release is set by the linker, so that each release is another executable.
	release = "1"
	node    *ck.Node
	service = flag.String("service", "", "service name")
	// configureNode lets a scenario change the default NodeConfig.
	configureNode = func(*ck.NodeConfig) {}

	Book = newMethod("booking", "book")
)

func newMethod(service, name string) *ck.Method[Request, string] {
	return ck.NewMethod[Request, string](service, name)
}

// isFlagSet reports whether the driver has created the file name, which represents the state of an outside system.
func isFlagSet(name string) bool {
	_, err := os.Stat("flags/" + name)
	return err == nil
}

func insertEffect(ctx context.Context, tx *ck.Tx, booking, effect string) error {
	_, err := tx.ExecContext(ctx, "INSERT INTO effects VALUES (?, ?)", booking, effect)
	return err
}

// newEffectHandler returns a short handler that inserts prefix + Request.Detail.
func newEffectHandler(prefix string) func(context.Context, *ck.Tx, Request) (string, error) {
	return func(ctx context.Context, tx *ck.Tx, request Request) (string, error) {
		return prefix + request.Detail, insertEffect(ctx, tx, request.Booking, prefix+request.Detail)
	}
}

// commitEffect returns the CommitFunc that inserts effect and responds with it.
func commitEffect(request Request, effect string) ck.CommitFunc[string] {
	return func(ctx context.Context, tx *ck.Tx) (string, error) {
		return effect, insertEffect(ctx, tx, request.Booking, effect)
	}
}

func setUpInstance(ctx context.Context, k *ck.Kernel) error {
	registerHandlers(k)
	return migrateSchema(ctx, k, "CREATE TABLE IF NOT EXISTS effects (booking TEXT, effect TEXT)")
}

func handleRoute(path string, handler func(ctx context.Context, query url.Values, id ck.CallID) (any, error)) {
	http.Handle(path, newRequestHandler(func(request *http.Request) (any, error) {
		ctx, cancel := context.WithTimeout(request.Context(), 20*time.Second)
		defer cancel()
		id, _ := ck.ParseCallID(request.URL.Query().Get("id"))
		return handler(ctx, request.URL.Query(), id)
	}))
}

func submitBooking(ctx context.Context, query url.Values, _ ck.CallID) (any, error) {
	booking := query.Get("booking")
	options := []ck.CallOption{ck.WithRoutingKey(booking)}
	if key := query.Get("ordering_key"); key != "" {
		options = append(options, ck.WithOrderingKey(key))
	}
	if timeout, err := time.ParseDuration(query.Get("timeout")); err == nil {
		options = append(options, ck.WithTimeout(timeout))
	}
	return Book.Submit(ctx, node, booking, Request{booking, query.Get("detail")}, options...)
}

func getStatus(ctx context.Context, _ url.Values, id ck.CallID) (any, error) {
	status, err := node.GetStatus(ctx, id)
	if err != nil {
		return nil, err
	}
	reply := map[string]any{"state": status.State, "progress": status.Progress, "attempt": status.Attempt, "revision": status.Revision, "error": ""}
	if status.Err != nil {
		reply["error"] = status.Err.Error()
	}
	if !status.RedrivenAs.IsZero() {
		reply["redriven_as"] = status.RedrivenAs
	}
	if status.State == ck.StateDone {
		reply["response"], err = Book.WaitAt(ctx, node, id)
	}
	return reply, err
}

func redriveCall(ctx context.Context, _ url.Values, id ck.CallID) (any, error) {
	err := errors.New("this node runs no instance")
	for _, k := range node.ListKernels() {
		var newID ck.CallID
		if err = k.Update(ctx, func(ctx context.Context, tx *ck.Tx) (err error) {
			newID, err = tx.Redrive(ctx, id, ck.RedriveOptions{})
			return err
		}); err == nil {
			return newID, nil
		}
	}
	return nil, err
}

func cancelCall(ctx context.Context, _ url.Values, id ck.CallID) (any, error) {
	cancelID, err := node.Cancel(ctx, id)
	if err != nil {
		return nil, err
	}
	return node.WaitCancel(ctx, cancelID)
}

func sendSignal(ctx context.Context, query url.Values, id ck.CallID) (any, error) {
	return true, ck.NewSignal[string](query.Get("name")).Submit(ctx, node, id, query.Get("payload"), query.Get("payload"))
}

func listEffects(ctx context.Context, _ url.Values, _ ck.CallID) (any, error) {
	effectsByInstance := map[string][][]any{}
	for _, k := range node.ListKernels() {
		if err := k.View(ctx, func(ctx context.Context, tx *ck.Tx) (err error) {
			effectsByInstance[k.Instance().Name], err = queryRows(ctx, tx, "SELECT booking, effect FROM effects ORDER BY rowid")
			return err
		}); err != nil {
			return nil, err
		}
	}
	return effectsByInstance, nil
}

func main() {
	name := flag.String("name", "", "node name")
	httpAddress := flag.String("http", "", "address of the HTTP server for the driver")
	flag.Parse()
	ctx := newTerminationContext()
	config := applyInitSetting(ck.NodeConfig{
		Name: *name, DataDirectory: "data/" + *name, Directory: loadDirectory("directory.yaml"), Setup: setUpInstance, Insecure: true,
	})
	configureNode(&config)
	var err error
	node, err = ck.OpenNode(ctx, config)
	exitOnError(err)
	handleRoute("/submit", submitBooking)
	handleRoute("/status", getStatus)
	handleRoute("/redrive", redriveCall)
	handleRoute("/cancel", cancelCall)
	handleRoute("/signal", sendSignal)
	handleRoute("/effects", listEffects)
	handleRoute("/ready", func(context.Context, url.Values, ck.CallID) (any, error) {
		return len(node.ListKernels()), node.CheckReady()
	})
	startServer(*httpAddress, nil)
	waitForTermination(ctx, node)
	log.Print("ShutdownForRestart: ", shutDownWithin(10*time.Second, node.ShutdownForRestart))
}
