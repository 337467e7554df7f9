// Package platform assembles the processes of the freight example.
package platform

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/examples/freight/booking"
	"github.com/gulmarfreight/callkernel/examples/freight/docks"
	"github.com/gulmarfreight/callkernel/examples/freight/payments"
	"github.com/gulmarfreight/callkernel/examples/freight/provider"
	"github.com/gulmarfreight/callkernel/examples/freight/trucks"
)

// shutdownTimeout is below the grace period of the Kubernetes manifest.
const shutdownTimeout = 320 * time.Second

// Addresses holds the HOST:PORT of the HTTP servers. Without Webhooks, no transfer is settled.
type Addresses struct{ BookingAPI, Provider, Webhooks string }

// SetUpService registers the handlers of the instance's service and creates its tables. A node calls it whenever
// it takes an instance over. closingCron is payments.NightlyCron, except in tests.
func SetUpService(ctx context.Context, k *callkernel.Kernel, api provider.API, closingCron string) error {
	var schema string
	switch service := k.Instance().Service; service {
	case "booking":
		booking.Register(k)
		schema = booking.Schema
	case "trucks":
		trucks.Register(k)
		schema = trucks.Schema
	case "payments":
		payments.Register(k, api)
		if err := payments.RegisterClosings(k, closingCron); err != nil {
			return err
		}
		schema = payments.Schema
	case "docks":
		docks.Register(k)
		schema = docks.Schema
	default:
		return fmt.Errorf("service %q is not booking, trucks, payments or docks", service)
	}
	return k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		_, err := tx.ExecContext(ctx, schema)
		return err
	})
}

// RunNode serves until ctx ends, and then hands the node's instances over. A node of booking also serves the HTTP API, and one of
// payments the provider's webhooks.
func RunNode(ctx context.Context, node *callkernel.Node, addresses Addresses) (err error) {
	switch service := node.GetStats().Service; {
	case service == "booking":
		var handler http.Handler
		if handler, err = booking.NewHandler(node); err == nil {
			err = serveHTTP(ctx, addresses.BookingAPI, handler)
		}
	case service == "payments" && addresses.Webhooks != "":
		err = serveHTTP(ctx, addresses.Webhooks, payments.NewWebhookHandler(node))
	default:
		<-ctx.Done()
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
	defer cancel()
	return errors.Join(err, node.Shutdown(ctx))
}

// RunProvider runs the payment provider on the database at path until ctx ends.
func RunProvider(ctx context.Context, path string, addresses Addresses) error {
	ledger, err := provider.OpenLedger(path)
	if err != nil {
		return err
	}
	if addresses.Webhooks != "" {
		go ledger.SendWebhooks(ctx, "http://"+addresses.Webhooks+payments.WebhookPath)
	}
	return errors.Join(serveHTTP(ctx, addresses.Provider, provider.NewHandler(ledger)), ledger.Close())
}

func serveHTTP(ctx context.Context, address string, handler http.Handler) error {
	listener, err := (&net.ListenConfig{Control: sharePort}).Listen(ctx, "tcp", address)
	if err != nil {
		return err
	}
	server := &http.Server{Handler: handler, ReadHeaderTimeout: 10 * time.Second}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// sharePort lets the nodes on one machine listen on the same address, so that the operating system is their load balancer.
func sharePort(_, _ string, conn syscall.RawConn) (err error) {
	controlErr := conn.Control(func(socket uintptr) { err = unix.SetsockoptInt(int(socket), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1) })
	return errors.Join(controlErr, err)
}
