// Package platform assembles the processes of the freight example.
package platform

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/examples/freight/booking"
	"github.com/gulmarfreight/callkernel/examples/freight/docks"
	"github.com/gulmarfreight/callkernel/examples/freight/payments"
	"github.com/gulmarfreight/callkernel/examples/freight/provider"
	"github.com/gulmarfreight/callkernel/examples/freight/trucks"
)

// Addresses holds the HOST:PORT of the HTTP servers.
type Addresses struct{ BookingAPI, Provider string }

// SetUpService registers the handlers of the instance's service and creates its tables.
func SetUpService(ctx context.Context, k *callkernel.Kernel, api provider.API) error {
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

// RunService runs an open kernel until ctx ends or the kernel fails, and
// shuts it down.
func RunService(ctx context.Context, k *callkernel.Kernel, addresses Addresses) (err error) {
	defer func() { err = errors.Join(err, k.Shutdown(context.WithoutCancel(ctx))) }()
	if err := SetUpService(ctx, k, provider.NewClient(addresses.Provider)); err != nil {
		return err
	}
	if err := k.Start(ctx); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	if k.Instance().Service == "booking" {
		group.Go(func() error { return serveHTTP(ctx, addresses.BookingAPI, booking.NewHandler(k)) })
	}
	group.Go(func() error {
		select {
		case <-ctx.Done():
		case <-k.Done():
		}
		return k.Err()
	})
	return group.Wait()
}

// RunProvider runs the payment provider on the database at path until ctx ends.
func RunProvider(ctx context.Context, path, address string) error {
	ledger, err := provider.OpenLedger(path)
	if err != nil {
		return err
	}
	return errors.Join(serveHTTP(ctx, address, provider.NewHandler(ledger)), ledger.Close())
}

func serveHTTP(ctx context.Context, address string, handler http.Handler) error {
	server := &http.Server{Addr: address, Handler: handler, ReadHeaderTimeout: 10 * time.Second}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.ListenAndServe(); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
