//go:build ignore

// Command bookingnode is one node of the service "booking". It uses only the public API. The file case.go of each find
// supplies declareService.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"log"
	"net/http"
	"net/url"
	"os/signal"
	"syscall"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkernelhttp"
)

// operation is an endpoint of the service's own code, at /own/NAME.
type operation func(ctx context.Context, parameters url.Values) (any, error)

type serviceDeclaration struct {
	registerHandlers func(*callkernel.Kernel)
	routes           []callkernelhttp.Route
	operations       map[string]operation
	// migrateTables is optional, and replaces the creation of the table effects.
	migrateTables func(context.Context, *callkernel.Kernel) error
	// editConfig is optional.
	editConfig func(*callkernel.NodeConfig)
}

var (
	node         *callkernel.Node
	countEffects = callkernel.NewQuery[string, int]("booking", "count_effects")
)

// insertEffect records one effect for key, which the query countEffects counts.
func insertEffect(ctx context.Context, tx *callkernel.Tx, key string) error {
	_, err := tx.ExecContext(ctx, "INSERT INTO effects (key) VALUES (?)", key)
	return err
}

func (s serviceDeclaration) setUpInstance(ctx context.Context, k *callkernel.Kernel) error {
	s.registerHandlers(k)
	countEffects.Handle(k, func(ctx context.Context, tx *callkernel.Tx, key string) (count int, err error) {
		err = tx.QueryRowContext(ctx, "SELECT count(*) FROM effects WHERE key = ?", key).Scan(&count)
		return count, err
	})
	if s.migrateTables != nil {
		return s.migrateTables(ctx, k)
	}
	return k.Migrate(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		_, err := tx.ExecContext(ctx, "CREATE TABLE IF NOT EXISTS effects (key TEXT)")
		return err
	})
}

func (o operation) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	ctx, cancel := context.WithTimeout(request.Context(), 20*time.Second)
	defer cancel()
	value, err := o(ctx, request.URL.Query())
	reply := map[string]any{"value": value}
	if err != nil {
		reply = map[string]any{"code": callkernel.GetCode(err), "error": err.Error()}
	}
	json.NewEncoder(writer).Encode(reply)
}

func main() {
	name := flag.String("name", "", "the node's name in directory.yaml")
	httpAddress := flag.String("http", "", "address of the HTTP server")
	release := flag.Int("release", 1, "release of the service's code, from 1")
	flag.Parse()
	service := declareService(*release)
	directory, err := callkernel.LoadDirectory("directory.yaml")
	if err != nil {
		log.Fatal(err)
	}
	config := callkernel.NodeConfig{
		Name: *name, DataDirectory: "data/" + *name, Directory: directory, Setup: service.setUpInstance, Insecure: true, Development: true,
	}
	if service.editConfig != nil {
		service.editConfig(&config)
	}
	node, err = callkernel.OpenNode(context.Background(), config)
	if err != nil {
		log.Fatal("OpenNode: ", err)
	}
	clients := map[string][]string{}
	for _, client := range []string{"shop", "partner"} {
		clients[client] = []string{"placeholder-token-of-" + client}
	}
	routes := append(service.routes, callkernelhttp.ExposeQuery(countEffects, func(key string) string { return key }))
	handler, err := callkernelhttp.NewHandler(node, callkernelhttp.Options{Clients: clients}, routes...)
	if err != nil {
		log.Fatal("NewHandler: ", err)
	}
	http.Handle("/", handler)
	http.Handle("/own/ready", operation(func(context.Context, url.Values) (any, error) { return len(node.ListKernels()), node.CheckReady() }))
	http.Handle("/own/count_kernels", operation(func(context.Context, url.Values) (any, error) { return len(node.ListKernels()), nil }))
	http.Handle("/own/reload_directory", operation(func(context.Context, url.Values) (any, error) { return nil, directory.Reload() }))
	for operationName, serve := range service.operations {
		http.Handle("/own/"+operationName, serve)
	}
	go func() { log.Fatal(http.ListenAndServe(*httpAddress, nil)) }()
	termination, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	select {
	case <-node.Done():
		log.Fatal("the node has stopped: ", node.Err())
	case <-termination.Done():
		ctx, cancel := context.WithTimeout(context.Background(), 20*time.Second)
		defer cancel()
		log.Print("ShutdownForRestart: ", node.ShutdownForRestart(ctx))
	}
}
