package main

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/admin"
	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

// markupText is user text that a page or a terminal would interpret if it were not escaped.
const markupText = "<img src=x onerror=alert(1)><b>&amp;</b>\x1b[2J\nsecond row\u202e\u009b"

var (
	// bookMethod runs a charge that is done, and then a charge with its own request, as children.
	bookMethod = callkernel.NewMethod[string, string]("booking", "book")
	// chargeMethod is done for "ok", fails for "decline" and "stolen card", and otherwise reports its request as progress
	// and blocks.
	chargeMethod = callkernel.NewMethod[string, string]("payments", "charge",
		callkernel.WithRetryPolicy(callkernel.RetryPolicy{InitialBackoff: time.Hour}))
	expiryTimer = callkernel.NewTimer[string]("expiry")
)

// deployment is a fleet of real kernels with admin servers, on certificates that the command issued.
type deployment struct {
	*kerneltest.Cluster

	tb             testing.TB
	certsDirectory string
	// flags select the directory and the operator's credentials.
	flags []string

	web, booking, payments *kerneltest.Node
	// isHookFailing makes the result hook of chargeMethod return markupText.
	isHookFailing atomic.Bool
}

func startDeployment(tb testing.TB) *deployment {
	tb.Helper()
	d := newDeployment(tb, "web-1", "booking-1", "payments-1")
	d.web, d.booking, d.payments = d.Nodes[0], d.Nodes[1], d.Nodes[2]
	d.Start()
	return d
}

func newDeployment(tb testing.TB, names ...string) *deployment {
	tb.Helper()
	d := &deployment{tb: tb, certsDirectory: tb.TempDir()}
	d.Cluster = kerneltest.NewCluster(tb, names...)
	instances := d.Directory.ListInstances()
	for index := range instances {
		instances[index].AdminAddress = kerneltest.ReserveAddress(tb)
	}
	require.NoError(tb, d.Directory.Replace(instances...))
	content, err := json.Marshal(map[string]any{"instances": instances})
	require.NoError(tb, err)
	require.NoError(tb, os.WriteFile(d.getPath("directory.json"), content, 0o600))
	d.flags = []string{"--directory", d.getPath("directory.json"), "--ca", d.getPath("ca.crt"), "--cert", d.getPath("operators/ada.crt"), "--timeout=1m"}
	for _, args := range [][]string{{"init"}, {"instance"}, {"operator", "ada"}} {
		d.runCLI(0, append([]string{"certs", "--certs-dir=" + d.certsDirectory}, args...)...)
	}
	for _, node := range d.Nodes {
		stem := d.getPath("instances/" + node.Config.Instance)
		node.Config.Insecure, node.Register = false, d.registerHandlers
		node.Config.TLS = &callkernel.TLSConfig{CAFile: d.getPath("ca.crt"), CertFile: stem + ".crt", KeyFile: stem + ".key"}
	}
	return d
}

func (d *deployment) getPath(name string) string { return filepath.Join(d.certsDirectory, name) }

func (d *deployment) getAdminAddress(node *kerneltest.Node) string {
	instances := d.Directory.ListInstances()
	return instances[slices.IndexFunc(instances, func(instance callkernel.Instance) bool { return instance.Address == node.Address })].AdminAddress
}

func (d *deployment) registerHandlers(k *callkernel.Kernel) {
	switch k.Config().Instance {
	case "booking-1":
		bookMethod.Handle(k, handleBook)
	case "payments-1":
		chargeMethod.Handle(k, handleCharge)
	}
	chargeMethod.OnResult(k, func(context.Context, *callkernel.Tx, callkernel.Result[string, string]) error {
		if d.isHookFailing.Load() {
			return errors.New(markupText)
		}
		return nil
	})
	server, err := admin.Start(k, admin.Options{})
	require.NoError(d.tb, err)
	d.tb.Cleanup(func() { require.NoError(d.tb, server.Close()) })
}

func handleBook(ctx context.Context, run *callkernel.Run, request string) (callkernel.CommitFunc[string], error) {
	_, err := chargeMethod.RunChild(ctx, run, "deposit", "ok")
	if err == nil {
		_, err = chargeMethod.RunChild(ctx, run, "balance", request)
	}
	return nil, err
}

func handleCharge(ctx context.Context, run *callkernel.Run, request string) (callkernel.CommitFunc[string], error) {
	switch request {
	case "ok":
		return func(context.Context, *callkernel.Tx) (string, error) { return "receipt", nil }, nil
	case "decline":
		return nil, callkernel.Permanent(callkernel.NewError("declined", "the card has expired"))
	case "stolen card":
		return nil, callkernel.Permanent(callkernel.NewError("stolen", "the card is blocked"))
	}
	if err := run.ReportProgress(ctx, request); err != nil {
		return nil, err
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

// stopNode returns once the node's admin address is free.
func (d *deployment) stopNode(node *kerneltest.Node) {
	node.Stop()
	d.waitForOutput("connection refused", "status", "--instance", node.Config.Instance)
}

// startBlockedCharge returns a call of web-1 whose handler is running.
func (d *deployment) startBlockedCharge(request string) callkernel.CallID {
	id := kerneltest.Call(d.web, chargeMethod, request)
	d.web.WaitForStatus(id, func(status callkernel.Status) bool { return status.Progress == request })
	return id
}

type commandOutput struct {
	exitCode       int
	stdout, stderr string
}

// progressLinePattern matches the lines of showProgress, whose number depends on the command's duration.
var progressLinePattern = regexp.MustCompile(`(?m)^.* \((\d+m)?\d+s\)\n`)

// captureCommand runs a command, and omits the progress lines from its stderr.
func captureCommand(tb testing.TB, args ...string) commandOutput {
	var stdout, stderr strings.Builder
	exitCode := runCommand(tb.Context(), args, &stdout, &stderr)
	return commandOutput{exitCode, stdout.String(), progressLinePattern.ReplaceAllString(stderr.String(), "")}
}

// addFlags prepends d.flags to args, except for the scalar flags that args overrides.
func (d *deployment) addFlags(args []string) []string {
	flags := slices.Clone(d.flags)
	for _, name := range []string{"--timeout", "--directory", "--address", "--database", "--ca", "--cert"} {
		isFlag := func(argument string) bool { return argument == name || strings.HasPrefix(argument, name+"=") }
		switch index := slices.IndexFunc(flags, isFlag); {
		case index < 0 || !slices.ContainsFunc(args, isFlag):
		case flags[index] == name:
			flags = slices.Delete(flags, index, index+2)
		default:
			flags = slices.Delete(flags, index, index+1)
		}
	}
	return append(flags, args...)
}

func (d *deployment) runCLI(expectedExitCode int, args ...string) commandOutput {
	d.tb.Helper()
	output := captureCommand(d.tb, d.addFlags(args)...)
	require.Equal(d.tb, expectedExitCode, output.exitCode, "%q printed:\n%s%s", args, output.stdout, output.stderr)
	return output
}

// waitForOutput repeats a command until its standard output contains expected.
func (d *deployment) waitForOutput(expected string, args ...string) (stdout string) {
	d.tb.Helper()
	defer func() { d.tb.Logf("%q printed:\n%s", args, stdout) }()
	kerneltest.WaitUntil(d.tb, "the output contains "+expected, func() bool {
		stdout = captureCommand(d.tb, d.addFlags(args)...).stdout
		return strings.Contains(stdout, expected)
	})
	return stdout
}

func decodeOutput[T any](d *deployment, expectedExitCode int, args ...string) T {
	d.tb.Helper()
	return decodeJSON[T](d.tb, d.runCLI(expectedExitCode, append(args, "--json")...).stdout)
}

func decodeJSON[T any](tb testing.TB, text string) (value T) {
	tb.Helper()
	require.NoError(tb, json.Unmarshal([]byte(text), &value))
	return value
}

func (d *deployment) listCallIDs(args ...string) (ids []callkernel.CallID) {
	d.tb.Helper()
	for _, record := range decodeOutput[adminapi.Listing](d, 0, append([]string{"calls", "list"}, args...)...).Records {
		ids = append(ids, record.CallID)
	}
	return ids
}
