package kubernetes_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/admin"
	"github.com/gulmarfreight/callkernel/callkernelhttp"
	"github.com/gulmarfreight/callkernel/internal/base"
)

const serviceName = "payments"

var (
	// chargeMethod inserts a row, and returns the number of rows of its account.
	chargeMethod = callkernel.NewMethod[string, int](serviceName, "charge")
	// refundMethod's run stays suspended, so that "callkernel status" exits with 6.
	refundMethod = callkernel.NewMethod[string, int](serviceName, "refund")
)

// nodeSpec describes the process of one pod.
type nodeSpec struct {
	Name, RootDirectory               string
	Address, AdminAddress, APIAddress string
}

// getHostsPath returns the file that has the DNS answer of the headless Service.
func getHostsPath(rootDirectory string) string { return filepath.Join(rootDirectory, "hosts") }

// runNode runs a node of a service with a DNS name until SIGTERM.
func runNode(spec nodeSpec) error {
	ctx := base.WithEnvironment(context.Background(), base.Environment{LookupHost: func(context.Context, string) ([]string, error) {
		content, err := os.ReadFile(getHostsPath(spec.RootDirectory))
		return strings.Fields(string(content)), err
	}})
	signalCtx, stop := signal.NotifyContext(ctx, syscall.SIGTERM)
	defer stop()
	directory, err := callkernel.LoadDirectory(filepath.Join(spec.RootDirectory, "directory.yaml"))
	if err != nil {
		return err
	}
	node, err := callkernel.OpenNode(ctx, callkernel.NodeConfig{
		Name: spec.Name, Service: serviceName, DataDirectory: filepath.Join(spec.RootDirectory, spec.Name), Directory: directory,
		ListenAddress: spec.Address, Insecure: true, Setup: setUpInstance,
	})
	if err != nil {
		return err
	}
	if _, err := admin.StartNode(node, admin.Options{ListenAddress: spec.AdminAddress, AllowAnonymous: true}); err != nil {
		return err
	}
	getRoutingKey := func(account string) string { return account }
	handler, err := callkernelhttp.NewHandler(node, callkernelhttp.Options{AllowAnonymous: true},
		callkernelhttp.ExposeMethod(chargeMethod, getRoutingKey), callkernelhttp.ExposeMethod(refundMethod, getRoutingKey))
	if err != nil {
		return err
	}
	server := &http.Server{Addr: spec.APIAddress, Handler: handler, ReadHeaderTimeout: time.Minute}
	context.AfterFunc(signalCtx, func() { _ = server.Close() })
	if err := server.ListenAndServe(); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return node.Shutdown(ctx)
}

func setUpInstance(ctx context.Context, k *callkernel.Kernel) error {
	chargeMethod.HandleTx(k, func(ctx context.Context, tx *callkernel.Tx, account string) (rowCount int, err error) {
		if _, err := tx.ExecContext(ctx, "INSERT INTO charges VALUES (?)", account); err != nil {
			return 0, err
		}
		err = tx.QueryRowContext(ctx, "SELECT count(*) FROM charges WHERE account = ?", account).Scan(&rowCount)
		return rowCount, err
	})
	refundMethod.Handle(k, func(ctx context.Context, run *callkernel.Run, account string) (callkernel.CommitFunc[int], error) {
		_, err := callkernel.Do(ctx, run, "refund", func(context.Context) (int, error) {
			return 0, fmt.Errorf("the provider of account %q is down", account)
		})
		return nil, err
	}, callkernel.WithRetryPolicy(callkernel.RetryPolicy{InitialBackoff: time.Millisecond, MaxBackoff: 100 * time.Millisecond}))
	return k.Migrate(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		_, err := tx.ExecContext(ctx, "CREATE TABLE IF NOT EXISTS charges (account TEXT)")
		return err
	})
}
