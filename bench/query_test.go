package main

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/gulmarfreight/callkernel"
)

const parallelQueriesPerCore = 8

// BenchmarkQuery compares a query with a plain gRPC call, over loopback without TLS, with caller and callee in this process.
// Each returns the length of its request. Only the query also reads a row.
func BenchmarkQuery(b *testing.B) {
	for _, system := range []struct {
		name  string
		start func(*testing.B) func([]byte) (int, error)
	}{
		{"grpc", startGRPCPair},
		{"one-copy", func(b *testing.B) func([]byte) (int, error) { return startQueryService(b, 1) }},
		{"three-copies", func(b *testing.B) func([]byte) (int, error) { return startQueryService(b, 3) }},
	} {
		b.Run(system.name, func(b *testing.B) {
			ask := system.start(b)
			check := func(b *testing.B, payload []byte) {
				if length, err := ask(payload); err != nil || length != len(payload) {
					b.Errorf("the response is %d, %v; expected %d", length, err, len(payload))
				}
			}
			check(b, nil)
			for _, payloadBytes := range []int{payloadSize, 1 << 20} {
				payload := bytes.Repeat([]byte{1}, payloadBytes)
				b.Run(fmt.Sprint("serial/", payloadBytes), func(b *testing.B) {
					for b.Loop() {
						check(b, payload)
					}
				})
			}
			b.Run(fmt.Sprint("parallel/", payloadSize), func(b *testing.B) {
				b.SetParallelism(parallelQueriesPerCore)
				b.RunParallel(func(iterations *testing.PB) {
					for payload := make([]byte, payloadSize); iterations.Next(); {
						check(b, payload)
					}
				})
			})
		})
	}
}

func requireSuccess(b *testing.B, err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

func listenOnLoopback(b *testing.B) net.Listener {
	listener, err := net.Listen("tcp", formatAddress(0))
	requireSuccess(b, err)
	return listener
}

func startGRPCPair(b *testing.B) func([]byte) (int, error) {
	listener, server := listenOnLoopback(b), grpc.NewServer()
	server.RegisterService(&grpc.ServiceDesc{ServiceName: "Account", Methods: []grpc.MethodDesc{
		defineMethod("Measure", func(input []byte) int64 { return int64(len(input)) }),
	}}, nil)
	go func() { _ = server.Serve(listener) }() // It ends with Stop.
	b.Cleanup(server.Stop)
	conn, err := grpc.NewClient("passthrough:///"+listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy())
	requireSuccess(b, err)
	b.Cleanup(func() { requireSuccess(b, conn.Close()) })
	return func(payload []byte) (int, error) {
		var result wrapperspb.Int64Value
		err := conn.Invoke(b.Context(), "/Account/Measure", wrapperspb.Bytes(payload), &result)
		return int(result.Value), err
	}
}

var measure = callkernel.NewQuery[[]byte, []byte]("account", "measure", callkernel.WithCodec(callkernel.BytesCodec{}))

func setUpAccount(ctx context.Context, k *callkernel.Kernel) error {
	if k.Instance().Service == "account" {
		measure.Handle(k, func(ctx context.Context, tx *callkernel.Tx, payload []byte) ([]byte, error) {
			var balance int64
			err := tx.QueryRowContext(ctx, `SELECT balance FROM accounts WHERE id = ?`, 1).Scan(&balance)
			return encodeMessage(balance+int64(len(payload)), nil), err
		})
	}
	if err := k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		_, err := tx.ExecContext(ctx, `CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance INTEGER); INSERT INTO accounts VALUES (1, 0)`)
		return err
	}); err != nil {
		return err
	}
	return k.Start(ctx)
}

func startQueryService(b *testing.B, nodeCount int) func([]byte) (int, error) {
	instances := []callkernel.Instance{{Name: "web", Service: "web"}}
	for index := range nodeCount {
		instances = append(instances, callkernel.Instance{Name: fmt.Sprint("account-", index), Service: "account"})
	}
	for index := range instances {
		listener := listenOnLoopback(b)
		instances[index].Address = listener.Addr().String()
		requireSuccess(b, listener.Close())
	}
	services := []callkernel.Service{{Name: "web", Replicas: 1}, {Name: "account", Replicas: nodeCount}}
	directory, err := callkernel.NewDirectoryWithServices(services, callkernel.AssignShards(instances...)...)
	requireSuccess(b, err)
	kernels := make([]*callkernel.Kernel, len(instances))
	for index, instance := range instances {
		kernels[index], err = callkernel.Open(b.Context(), callkernel.Config{
			Instance: instance.Name, Path: filepath.Join(b.TempDir(), "instance.db"), Directory: directory, Insecure: true,
			Logger: slog.New(slog.DiscardHandler),
		})
		requireSuccess(b, err)
		b.Cleanup(func() { requireSuccess(b, kernels[index].Shutdown(b.Context())) })
	}
	for _, k := range kernels[:len(services)] {
		lock, err := k.InitService(b.Context(), callkernel.InitOptions{})
		requireSuccess(b, err)
		requireSuccess(b, directory.SetLock(lock))
	}
	for _, k := range kernels {
		requireSuccess(b, setUpAccount(b.Context(), k))
	}
	return func(payload []byte) (int, error) {
		response, err := measure.Run(b.Context(), kernels[0], "key", payload)
		if err != nil {
			return 0, err
		}
		return int(decodeNumber(response)), nil
	}
}
