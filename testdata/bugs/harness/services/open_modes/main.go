// Command open_modes is one process of the service booking or payments, under Open or OpenNode, with the admin API and metrics.
package main

import (
	"context"
	"errors"
	"flag"
	"log"
	"net/http"
	"net/url"
	"os"
	"strings"
	"time"

	ck "github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/admin"
	"github.com/gulmarfreight/callkernel/callkernelprom"
)

var (
	name          = flag.String("name", "", "node name")
	httpAddress   = flag.String("http", "", "address of the HTTP server for the driver")
	usesOpenNode  = flag.Bool("node", false, "use OpenNode instead of Open")
	schemaVersion = flag.Int("schema-version", 0, "NodeConfig.SchemaVersion")

	Book   = ck.NewMethod[string, string]("booking", "book")
	Charge = ck.NewMethod[string, string]("payments", "charge")
	Refund = ck.NewMethod[string, string]("payments", "refund")

	listKernels func() []*ck.Kernel
)

func insertEffect(ctx context.Context, tx *ck.Tx, key, effect string) error {
	_, err := tx.ExecContext(ctx, "INSERT INTO effects VALUES (?, ?)", key, effect)
	return err
}

func handleBooking(ctx context.Context, run *ck.Run, key string) (ck.CommitFunc[string], error) {
	if _, err := Charge.RunChild(ctx, run, "charge", key, ck.WithRoutingKey(key)); err != nil {
		return nil, err
	}
	if strings.HasPrefix(key, "fail") {
		return nil, ck.Permanent(ck.NewError("no_dock", "no dock is free"))
	}
	duration := 20 * time.Millisecond
	if strings.HasPrefix(key, "slow") {
		duration = time.Hour
	}
	commit := func(ctx context.Context, tx *ck.Tx) (string, error) { return key, insertEffect(ctx, tx, key, "booked") }
	return commit, run.Sleep(ctx, "latency", duration)
}

func setUpInstance(ctx context.Context, k *ck.Kernel) error {
	if k.Instance().Service == "booking" {
		Book.Handle(k, handleBooking)
		Book.OnResult(k, func(ctx context.Context, tx *ck.Tx, result ck.Result[string, string]) error {
			return insertEffect(ctx, tx, result.Request, "result:"+result.State.String())
		})
		Charge.OnCompensate(k, func(ctx context.Context, tx *ck.Tx, child ck.Result[string, string]) error {
			_, err := Refund.Call(ctx, tx, child.Request, ck.WithSameInstanceAs(child.CallID))
			return err
		})
	} else {
		for effect, method := range map[string]*ck.Method[string, string]{"charge": Charge, "refund": Refund} {
			method.HandleTx(k, func(ctx context.Context, tx *ck.Tx, key string) (string, error) {
				return key, insertEffect(ctx, tx, key, effect)
			})
		}
	}
	return migrateSchema(ctx, k, "CREATE TABLE IF NOT EXISTS effects (key TEXT, effect TEXT)")
}

// handleRoute passes the kernel that the parameter "instance" names to handler.
func handleRoute(path string, handler func(ctx context.Context, k *ck.Kernel, query url.Values) (any, error)) {
	http.Handle(path, newRequestHandler(func(request *http.Request) (any, error) {
		ctx, cancel := context.WithTimeout(request.Context(), 3*time.Second)
		defer cancel()
		if k := findKernel(listKernels(), request.URL.Query().Get("instance")); k != nil {
			return handler(ctx, k, request.URL.Query())
		}
		return nil, errors.New("this process does not run the instance")
	}))
}

func callBooking(ctx context.Context, k *ck.Kernel, query url.Values) (any, error) {
	var id ck.CallID
	key := query.Get("key")
	err := k.Update(ctx, func(ctx context.Context, tx *ck.Tx) (err error) {
		if id, err = Book.Call(ctx, tx, key, ck.WithRoutingKey(key), ck.WithLabel("ref", key)); err != nil {
			return err
		}
		return insertEffect(ctx, tx, key, "sent")
	})
	return id, err
}

func cancelCall(ctx context.Context, k *ck.Kernel, query url.Values) (any, error) {
	id, err := ck.ParseCallID(query.Get("id"))
	if err != nil {
		return nil, err
	}
	var cancelID ck.CancelID
	if err := k.Update(ctx, func(ctx context.Context, tx *ck.Tx) (err error) {
		cancelID, err = tx.Cancel(ctx, id)
		return err
	}); err != nil {
		return nil, err
	}
	outcome, err := k.WaitCancel(ctx, cancelID)
	return outcome.Stopped, err
}

func listEffects(ctx context.Context, k *ck.Kernel, _ url.Values) (any, error) {
	var rows [][]any
	err := k.View(ctx, func(ctx context.Context, tx *ck.Tx) (err error) {
		rows, err = queryRows(ctx, tx, "SELECT * FROM effects")
		return err
	})
	return map[string]any{"rows": rows}, err
}

func openProcess(ctx context.Context, config ck.NodeConfig) process {
	if *usesOpenNode {
		node, err := ck.OpenNode(ctx, applyInitSetting(config))
		exitOnError(err)
		_, err = admin.StartNode(node, admin.Options{AllowAnonymous: true, Metrics: callkernelprom.NewNodeHandler(node)})
		exitOnError(err)
		listKernels = node.ListKernels
		return node
	}
	k, err := ck.Open(ctx, convertNodeConfig(config))
	exitOnError(err)
	_, err = admin.Start(k, admin.Options{AllowAnonymous: true, Metrics: callkernelprom.NewHandler(k)})
	exitOnError(err)
	exitOnError(setUpInstance(ctx, k))
	exitOnError(k.Start(ctx))
	listKernels = func() []*ck.Kernel { return []*ck.Kernel{k} }
	return k
}

func main() {
	flag.Parse()
	ctx := newTerminationContext()
	config := ck.NodeConfig{
		Name: *name, DataDirectory: "data/" + *name, Directory: loadDirectory("directory.yaml"), Setup: setUpInstance, Insecure: true, SchemaVersion: *schemaVersion,
	}
	exitOnError(os.MkdirAll(config.DataDirectory, 0o700))
	running := openProcess(ctx, config)
	handleRoute("/call", callBooking)
	handleRoute("/cancel", cancelCall)
	handleRoute("/effects", listEffects)
	startServer(*httpAddress, nil)
	waitForTermination(ctx, running)
	log.Print("Shutdown: ", shutDownWithin(10*time.Second, running.Shutdown))
}
