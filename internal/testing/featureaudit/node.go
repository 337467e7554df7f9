package main

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/admin"
	"github.com/gulmarfreight/callkernel/callkernelhttp"
	"github.com/gulmarfreight/callkernel/s3archive"
)

// settings is the configuration that all nodes of a scenario share.
type settings struct {
	ArchiveRetention time.Duration
	ArchiveKeyFile   string
	RateLimit        int
	RatePeriod       time.Duration
	PostgreSQL       string
	HasSchedules     bool
	SecureDelete     bool
	KeepOldFormats   bool
}

// nodeOptions is the argument of a node's process.
type nodeOptions struct {
	settings
	Name, Service string
	// ArchiveDirectory or ArchiveBucket is this node's path to the archive, which can fail independently of the other nodes' paths.
	ArchiveDirectory, ArchiveBucket string
}

// runNode runs a node until SIGTERM. Its files are in the working directory.
func runNode(options nodeOptions) error {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	directory, err := callkernel.LoadDirectory("directory.yaml")
	if err != nil {
		return err
	}
	program, err := newProgram(ctx, options)
	if err != nil {
		return err
	}
	archive, err := newArchiveConfig(options)
	if err != nil {
		return err
	}
	var resultHooks []callkernel.AnyMethod
	if options.Service == callerService {
		resultHooks = append(resultHooks, payoutMethod)
	}
	certificate := filepath.Join("certs", "services", options.Service)
	node, err := callkernel.OpenNode(ctx, callkernel.NodeConfig{
		Name: options.Name, DataDirectory: filepath.Join("data", options.Name), Directory: directory, Setup: program.setUpInstance,
		TLS:         &callkernel.TLSConfig{CAFile: "certs/ca.crt", CertFile: certificate + ".crt", KeyFile: certificate + ".key"},
		ResultHooks: resultHooks, Archive: archive,
		SecureDelete: options.SecureDelete, KeepOldFormats: options.KeepOldFormats,
	})
	if err != nil {
		return err
	}
	err = serveRequests(ctx, node)
	shutdownCtx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	return errors.Join(err, node.Shutdown(shutdownCtx))
}

func newArchiveConfig(options nodeOptions) (_ *callkernel.ArchiveConfig, err error) {
	config := &callkernel.ArchiveConfig{Directory: options.ArchiveDirectory, Retention: options.ArchiveRetention, KeyFile: options.ArchiveKeyFile}
	if options.ArchiveBucket != "" {
		config.Store, err = s3archive.Open(options.ArchiveBucket)
	} else if options.ArchiveDirectory == "" {
		return nil, nil
	}
	return config, err
}

func serveRequests(ctx context.Context, node *callkernel.Node) error {
	if _, err := admin.StartNode(node, admin.Options{}); err != nil {
		return err
	}
	routes := []callkernelhttp.Route{
		callkernelhttp.ExposeMethodOnAll(broadcastMethod), callkernelhttp.ExposeMethodOnAll(deleteBookingsMethod),
		callkernelhttp.ExposeQueryOnAll(listQuery, getNextPage),
	}
	for _, method := range keyedMethods {
		routes = append(routes, callkernelhttp.ExposeMethod(method, func(r request) string { return r.Account }))
	}
	handler, err := callkernelhttp.NewHandler(node, callkernelhttp.Options{AllowAnonymous: true}, routes...)
	if err != nil {
		return err
	}
	mux := http.NewServeMux()
	mux.Handle("/", handler)
	mux.Handle("/callbacks/", callkernelhttp.NewCallbackHandler(node, settledCallback))
	mux.HandleFunc("POST /labelled/{method}", func(w http.ResponseWriter, r *http.Request) { submitWithLabel(node, w, r) })
	server := &http.Server{Addr: ":" + clientPort, Handler: mux, ReadHeaderTimeout: time.Minute}
	context.AfterFunc(ctx, func() { _ = server.Close() }) // Clients repeat their requests.
	if err := server.ListenAndServe(); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// submitWithLabel submits a call whose label has its account, for which callkernelhttp has no parameter.
func submitWithLabel(node *callkernel.Node, w http.ResponseWriter, r *http.Request) {
	var body request
	if err := json.NewDecoder(r.Body).Decode(&body); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	id, err := keyedMethods[r.PathValue("method")].Submit(r.Context(), node, r.Header.Get("Idempotency-Key"), body, body.getCallOptions()...)
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	w.WriteHeader(http.StatusAccepted)
	_ = json.NewEncoder(w).Encode(callResponse{ID: id.String()}) // The client repeats the request.
}
