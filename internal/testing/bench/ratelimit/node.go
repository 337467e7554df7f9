package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/process"
)

const (
	callerService, calleeService = "orders", "payments"
	replicaCount                 = 3
	// hotKey is the routing key of the instance that has all the work.
	hotKey = "hot"
	// callsPerTransaction divides the backlog.
	callsPerTransaction = 5000
)

// The kinds of probes, which are single calls behind the backlog.
const (
	probeUrgent  = "urgent"
	probeTenant  = "other_tenant"
	probeDefault = "no_options"
)

var (
	charge = callkernel.NewMethod[string, struct{}](calleeService, "charge")
	// addBacklog makes callsPerTransaction charges, whose names start with its request.
	addBacklog = callkernel.NewMethod[string, struct{}](callerService, "add-backlog")
)

func getNodeName(index int) string {
	return fmt.Sprint([]string{callerService, calleeService}[index/replicaCount], "-", index%replicaCount)
}

// runNode takes the data directory, the node's index, the provider's address, the node's HTTP address and every node's address as arguments.
func runNode() error {
	index, err := strconv.Atoi(flag.Arg(1))
	if err != nil {
		return err
	}
	var entries []callkernel.Instance
	for other, address := range flag.Args()[4:] {
		entries = append(entries, callkernel.Instance{Name: getNodeName(other), Service: callerService, Address: address})
		if other >= replicaCount {
			entries[other].Service = calleeService
		}
	}
	directory, err := callkernel.NewDirectoryWithServices([]callkernel.Service{
		{Name: callerService, Instances: *callerCount, Keyed: true}, {Name: calleeService, Instances: *instanceCount, Keyed: true},
	}, entries...)
	if err != nil {
		return err
	}
	ctx := base.WithEnvironment(context.Background(), base.Environment{RestartProofDirectory: process.GetMemoryDirectory()})
	node, err := callkernel.OpenNode(ctx, callkernel.NodeConfig{
		Name: getNodeName(index), DataDirectory: filepath.Join(flag.Arg(0), getNodeName(index)), Directory: directory, Insecure: true, Development: true,
		Logger: slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelError})), Setup: setUpKernel,
	})
	if err != nil {
		return err
	}
	server := http.Server{Addr: flag.Arg(3), ReadHeaderTimeout: time.Minute}
	server.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if err := submitCalls(request.Context(), node, request.FormValue("kind"), request.FormValue("name")); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		}
	})
	return server.ListenAndServe()
}

func setUpKernel(_ context.Context, k *callkernel.Kernel) error {
	if k.Instance().Service == callerService {
		addBacklog.HandleTx(k, func(ctx context.Context, tx *callkernel.Tx, prefix string) (_ struct{}, err error) {
			for index := 0; index < callsPerTransaction && err == nil; index++ {
				name := fmt.Sprint(prefix, "-", index)
				routingKey := hotKey
				if *isSpread {
					routingKey = name
				}
				_, err = charge.Call(ctx, tx, name, callkernel.WithRoutingKey(routingKey), callkernel.WithFairnessKey("bulk"))
			}
			return struct{}{}, err
		})
		return nil
	}
	charge.Handle(k, func(ctx context.Context, run *callkernel.Run, name string) (callkernel.CommitFunc[struct{}], error) {
		_, err := callkernel.Do(ctx, run, "charge", func(ctx context.Context) (bool, error) {
			return true, sendRequest(ctx, "http://"+flag.Arg(2)+"/?name="+name)
		})
		return nil, err
	}, callkernel.WithRateLimit(*limitCount, time.Second))
	return nil
}

// submitCalls makes one probe, or for any other kind a part of the backlog.
func submitCalls(ctx context.Context, node *callkernel.Node, kind, name string) (err error) {
	hot := callkernel.WithRoutingKey(hotKey)
	switch kind {
	case probeUrgent:
		_, err = charge.Submit(ctx, node, name, name, hot, callkernel.WithFairnessKey("bulk"), callkernel.WithPriority(1))
	case probeTenant:
		_, err = charge.Submit(ctx, node, name, name, hot, callkernel.WithFairnessKey("other"))
	case probeDefault:
		_, err = charge.Submit(ctx, node, name, name, hot)
	default:
		_, err = addBacklog.SubmitAndWait(ctx, node, name, name, callkernel.WithRoutingKey(name))
	}
	return err
}

var httpClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 1024}}

func sendRequest(ctx context.Context, url string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, http.NoBody)
	if err != nil {
		return err
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return err
	}
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %s", url, body)
	}
	return errors.Join(err, response.Body.Close())
}
