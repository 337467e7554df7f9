// Command gateway is one node of the service "booking", with the handler of callkernelhttp. The case defines declareService.
package main

import (
	"context"
	"flag"
	"net/http"
	"net/url"
	"time"

	ck "github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkernelhttp"
)

// operation is an endpoint of the service's own code, at /own/NAME.
type operation func(ctx context.Context, parameters url.Values) (any, error)

type serviceDeclaration struct {
	registerHandlers func(*ck.Kernel)
	routes           []callkernelhttp.Route
	operations       map[string]operation
	// migrateTables is optional, and replaces the creation of the table effects.
	migrateTables func(context.Context, *ck.Kernel) error
	// configureNode is optional.
	configureNode func(*ck.NodeConfig)
}

var (
	node         *ck.Node
	countEffects = ck.NewQuery[string, int]("booking", "count_effects")
)

// insertEffect records one effect for key, which the query countEffects counts.
func insertEffect(ctx context.Context, tx *ck.Tx, key string) error {
	_, err := tx.ExecContext(ctx, "INSERT INTO effects (key) VALUES (?)", key)
	return err
}

func (s serviceDeclaration) setUpInstance(ctx context.Context, k *ck.Kernel) error {
	s.registerHandlers(k)
	countEffects.Handle(k, func(ctx context.Context, tx *ck.Tx, key string) (count int, err error) {
		err = tx.QueryRowContext(ctx, "SELECT count(*) FROM effects WHERE key = ?", key).Scan(&count)
		return count, err
	})
	if s.migrateTables != nil {
		return s.migrateTables(ctx, k)
	}
	return migrateSchema(ctx, k, "CREATE TABLE IF NOT EXISTS effects (key TEXT)")
}

func (o operation) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	ctx, cancel := context.WithTimeout(request.Context(), 20*time.Second)
	defer cancel()
	writeJSON(writer, buildReply(o(ctx, request.URL.Query())))
}

func main() {
	name := flag.String("name", "", "the node's name in directory.yaml")
	httpAddress := flag.String("http", "", "address of the HTTP server")
	release := flag.Int("release", 1, "release of the service's code, from 1")
	flag.Parse()
	service := declareService(*release)
	config := applyInitSetting(ck.NodeConfig{
		Name: *name, DataDirectory: "data/" + *name, Directory: loadDirectory("directory.yaml"), Setup: service.setUpInstance, Insecure: true,
	})
	if service.configureNode != nil {
		service.configureNode(&config)
	}
	var err error
	node, err = ck.OpenNode(context.Background(), config)
	exitOnError(err)
	clients := map[string][]string{}
	for _, client := range []string{"shop", "partner"} {
		clients[client] = []string{"placeholder-token-of-" + client}
	}
	routes := append(service.routes, callkernelhttp.ExposeQuery(countEffects, func(key string) string { return key }))
	handler, err := callkernelhttp.NewHandler(node, callkernelhttp.Options{Clients: clients}, routes...)
	exitOnError(err)
	http.Handle("/", handler)
	http.Handle("/own/ready", operation(func(context.Context, url.Values) (any, error) { return len(node.ListKernels()), node.CheckReady() }))
	http.Handle("/own/count_kernels", operation(func(context.Context, url.Values) (any, error) { return len(node.ListKernels()), nil }))
	for operationName, serve := range service.operations {
		http.Handle("/own/"+operationName, serve)
	}
	startServer(*httpAddress, nil)
	waitForTermination(context.Background(), node)
}
