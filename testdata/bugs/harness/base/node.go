//go:build !legacy

package main

import (
	"context"
	"errors"
	"log"
	"net"
	"net/http"
	"path/filepath"
	"reflect"

	ck "github.com/gulmarfreight/callkernel"
)

func migrateSchema(ctx context.Context, k *ck.Kernel, statements string) error {
	return k.Migrate(ctx, func(ctx context.Context, tx *ck.Tx) error {
		_, err := tx.ExecContext(ctx, statements)
		return err
	})
}

// declareResultHook adds method to NodeConfig.ResultHooks, unless the library's revision lacks that field.
func declareResultHook(config *ck.NodeConfig, method any) {
	if hooks := reflect.ValueOf(config).Elem().FieldByName("ResultHooks"); hooks.IsValid() {
		hooks.Set(reflect.Append(hooks, reflect.ValueOf(method)))
	}
}

// newTLSConfig names the files that `callkernel certs` creates for service.
func newTLSConfig(service string) *ck.TLSConfig {
	prefix := "certs/services/" + service
	return &ck.TLSConfig{CAFile: "certs/ca.crt", CertFile: prefix + ".crt", KeyFile: prefix + ".key"}
}

// newShopDirectory lists only the instance shop-1, on a free loopback port.
func newShopDirectory() *ck.Directory {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	exitOnError(err)
	directory, err := ck.NewDirectory(ck.Instance{Name: "shop-1", Service: "shop", Address: listener.Addr().String()})
	exitOnError(errors.Join(err, listener.Close()))
	return directory
}

// findKernel returns nil unless instance is among kernels.
func findKernel(kernels []*ck.Kernel, instance string) *ck.Kernel {
	for _, k := range kernels {
		if k.Instance().Name == instance {
			return k
		}
	}
	return nil
}

// convertNodeConfig returns the Config with which Open runs the instance that has the node's name, on the same files.
func convertNodeConfig(config ck.NodeConfig) ck.Config {
	return applyInitSetting(ck.Config{
		Instance: config.Name, Path: filepath.Join(config.DataDirectory, config.Name+".db"), Directory: config.Directory, Insecure: config.Insecure,
		Retention: config.Retention, IdempotencyKeyRetention: config.IdempotencyKeyRetention,
	})
}

// kernelHost is a process from Open or from OpenNode.
type kernelHost struct {
	process
	// node is nil after Open.
	node        *ck.Node
	listKernels func() []*ck.Kernel
}

func openKernelHost(config ck.NodeConfig, usesOpen bool) kernelHost {
	ctx := context.Background()
	if !usesOpen {
		node, err := ck.OpenNode(ctx, applyInitSetting(config))
		exitOnError(err)
		return kernelHost{node, node, node.ListKernels}
	}
	k, err := ck.Open(ctx, convertNodeConfig(config))
	exitOnError(err)
	exitOnError(errors.Join(config.Setup(ctx, k), k.Start(ctx)))
	return kernelHost{k, nil, func() []*ck.Kernel { return []*ck.Kernel{k} }}
}

// serveUntilTermination serves handler until SIGTERM or a failure, and then shuts down for a restart, without a timeout.
func (h kernelHost) serveUntilTermination(address string, handler http.Handler) {
	termination, shutDown := newTerminationContext(), h.Shutdown
	if h.node != nil {
		shutDown = h.node.ShutdownForRestart
	}
	startServer(address, handler)
	select {
	case <-h.Done():
		err := h.Err()
		_ = shutDown(context.Background())
		log.Fatal("FATAL stopped: ", err)
	case <-termination.Done():
		log.Print("shutdown: ", shutDown(context.Background()))
	}
}
