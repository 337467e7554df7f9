package instance

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/admin"
)

const (
	// ShutdownTimeout is the grace period that a node gives Node.Shutdown.
	ShutdownTimeout = 45 * time.Second
	// repeatedInitTimeout is how long an init fault waits for its result.
	repeatedInitTimeout = 5 * time.Second
)

// serveProbes serves the admin handler of opened on a loopback port, which the samples name.
func (n *node) serveProbes(ctx context.Context, opened *callkernel.Node) (*http.Server, error) {
	handler, err := admin.NewNodeHandler(opened, admin.Options{})
	if err != nil {
		return nil, err
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	server := &http.Server{Handler: handler, ReadHeaderTimeout: time.Minute}
	go func() { _ = server.Serve(listener) }() // It ends with Close.
	n.sampler.adminAddress = listener.Addr().String()
	return server, nil
}

// repeatInit is "callkernel init" for a service that exists. It may succeed or be refused; the history shows whether it
// has created anything.
func (n *node) repeatInit(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, repeatedInitTimeout)
	defer cancel()
	_, err := n.opened.InitService(ctx, callkernel.InitOptions{})
	slog.Info("the repeated init has ended", "error", err)
}

// shutDownNode notes in the last sample whether Shutdown has reported copies that only this node holds.
func (n *node) shutDownNode(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), ShutdownTimeout)
	defer cancel()
	err := n.opened.Shutdown(ctx)
	n.sampler.lastSample.HasKeptCopies = errors.Is(err, callkernel.ErrReplicasNeeded)
	return err
}
