// Command tls_nodes is one node of any service, with mutual TLS. It takes commands as JSON on a Unix socket, which network faults
// do not affect. After SIGTERM it exits with 0 only if Shutdown returns nil.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"log/slog"
	"net"
	"net/http"
	"time"

	ck "github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/admin"
)

const shutdownTimeout = 30 * time.Second

type command struct {
	Operation, Method, Key, RoutingKey string
	CallID                             ck.CallID
	TimeoutMs, CallTimeoutMs           int
}

func (c command) listCallOptions() (options []ck.CallOption) {
	if c.RoutingKey != "" {
		options = append(options, ck.WithRoutingKey(c.RoutingKey))
	}
	if c.CallTimeoutMs != 0 {
		options = append(options, ck.WithTimeout(convertMilliseconds(c.CallTimeoutMs)))
	}
	return options
}

func executeCommand(ctx context.Context, node *ck.Node, c command) (any, error) {
	method, options := methodsByName[c.Method], c.listCallOptions()
	switch c.Operation {
	case "get_stats":
		return node.GetStats(), nil
	case "check_ready":
		return true, node.CheckReady()
	case "reload_directory":
		return true, node.Config().Directory.Reload()
	case "shutdown_for_restart":
		return true, node.ShutdownForRestart(ctx)
	case "submit":
		return method.Submit(ctx, node, c.Key, c.Key, options...)
	case "submit_and_wait":
		return method.SubmitAndWait(ctx, node, c.Key, c.Key, options...)
	case "submit_no_limit":
		return setLimit.SubmitAndWait(ctx, node, c.Key, limitRequest{Account: "a"}, options...)
	case "submit_zero_limit":
		return setLimit.SubmitAndWait(ctx, node, c.Key, limitRequest{Account: "a", Limit: &Limit{}}, options...)
	case "submit_not_frozen":
		return setFlag.SubmitAndWait(ctx, node, c.Key, freezeRequest{}, options...)
	case "submit_not_approved":
		return setFlag.SubmitAndWait(ctx, node, c.Key, approvalRequest{}, options...)
	case "submit_order_v1":
		return orderV1.SubmitAndWait(ctx, node, c.Key, orderRequestV1{Account: "a", Note: "n"}, options...)
	case "submit_order_v2":
		return orderV2.SubmitAndWait(ctx, node, c.Key, orderRequestV2{Account: "a"}, options...)
	case "wait_for_call":
		return method.WaitAt(ctx, node, c.CallID)
	case "get_status":
		status, err := node.GetStatus(ctx, c.CallID)
		return map[string]any{"state": fmt.Sprint(status.State), "revision": status.Revision, "instance": status.Instance, "error": fmt.Sprint(status.Err)}, err
	case "cancel_and_wait":
		cancelID, err := node.Cancel(ctx, c.CallID)
		if err != nil {
			return nil, err
		}
		outcome, err := node.WaitCancel(ctx, cancelID)
		return map[string]any{"number": cancelID.Number, "stopped": outcome.Stopped, "state": fmt.Sprint(outcome.State)}, err
	}
	k, err := node.GetKernel(ctx)
	if err != nil {
		return nil, err
	}
	return executeKernelCommand(ctx, k, c)
}

func executeKernelCommand(ctx context.Context, k *ck.Kernel, c command) (result any, err error) {
	switch c.Operation {
	case "get_kernel_stats":
		return k.GetStats(ctx)
	case "drain":
		return true, k.Drain(ctx)
	case "update":
		err = k.Update(ctx, func(ctx context.Context, tx *ck.Tx) (err error) {
			result, err = insertRow(ctx, tx, c.Key)
			return err
		})
	case "call":
		err = k.Update(ctx, func(ctx context.Context, tx *ck.Tx) (err error) {
			result, err = methodsByName[c.Method].Call(ctx, tx, c.Key, c.listCallOptions()...)
			return err
		})
	case "view":
		err = k.View(ctx, func(ctx context.Context, tx *ck.Tx) error {
			var rows string
			err := tx.QueryRowContext(ctx, `SELECT json_group_array(json_object('key', key, 'nonce', nonce, 'unix_milliseconds', unix_milliseconds))
				FROM entries`).Scan(&rows)
			result = json.RawMessage(rows)
			return err
		})
	case "list_redrivable_calls":
		ids := []ck.CallID{}
		for status, err := range k.FindCalls(ctx, ck.CallFilter{Redrivable: true}) {
			if err != nil {
				return nil, err
			}
			ids = append(ids, status.CallID)
		}
		result = ids
	default:
		log.Fatalf("unknown Operation %q", c.Operation)
	}
	return result, err
}

func main() {
	config := applyInitSetting(ck.NodeConfig{Logger: slog.Default()})
	flag.StringVar(&config.Name, "name", "", "node name")
	flag.StringVar(&config.Service, "service", "", "service name")
	flag.DurationVar(&config.Retention, "retention", 0, "NodeConfig.Retention")
	directoryPath := flag.String("directory", "directory.json", "directory file")
	release := flag.String("release", "", "variant of the handlers; empty for the first release")
	flag.Parse()
	ctx := newTerminationContext()
	config.Directory, config.TLS, config.DataDirectory = loadDirectory(*directoryPath), newTLSConfig(config.Service), config.Name
	config.Setup = func(ctx context.Context, k *ck.Kernel) error { return setUpKernel(ctx, k, *release) }
	node, err := ck.OpenNode(ctx, config)
	exitOnError(err)
	_, err = admin.StartNode(node, admin.Options{})
	exitOnError(err)
	listener, err := net.Listen("unix", config.Name+".socket")
	exitOnError(err)
	handler := newCommandHandler(func(request *http.Request, c command) any {
		ctx, cancel := context.WithTimeout(request.Context(), convertMilliseconds(c.TimeoutMs))
		defer cancel()
		return buildReply(executeCommand(ctx, node, c))
	})
	go func() { exitOnError(http.Serve(listener, handler)) }()
	<-ctx.Done()
	exitOnError(shutDownWithin(shutdownTimeout, node.Shutdown))
}
