package main

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/examples/freight/provider"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

// readLeaderPID returns the process that runs the instance of service which owns routingKey.
func readLeaderPID(t *testing.T, dataDirectory, service, routingKey string) int {
	content, err := os.ReadFile(filepath.Join(dataDirectory, findLeader(t, dataDirectory, service, routingKey)+".pid"))
	require.NoError(t, err)
	pid, err := strconv.Atoi(strings.TrimSpace(string(content)))
	require.NoError(t, err)
	return pid
}

// killLeader kills that process, which the platform restarts.
func killLeader(t *testing.T, dataDirectory, service, routingKey string) {
	require.NoError(t, syscall.Kill(readLeaderPID(t, dataDirectory, service, routingKey), syscall.SIGKILL))
}

// repeatCallkernel repeats a command until it succeeds with an output that contains expected.
func repeatCallkernel(t *testing.T, dataDirectory, expected string, args ...string) (output []byte) {
	kerneltest.WaitUntil(t, expected+" from "+strings.Join(args, " "), func() bool {
		var err error
		output, err = runCallkernel(t, dataDirectory, args...)
		return err == nil && strings.Contains(string(output), expected)
	})
	return output
}

func TestPauseTerminationAndWebhookSurviveKills(t *testing.T) {
	t.Parallel()
	dataDirectory, bookingsURL, chargesURL := startPlatform(t)
	repeatCallkernel(t, dataDirectory, "payments.charge is paused", "pause", "payments.charge", "--reason", "maintenance")
	sendRequest(t, "PUT", bookingsURL+"b1", strings.Replace(validBody, "visa", provider.ClosedCard, 1))
	repeatCallkernel(t, dataDirectory, "is paused on", "calls", "list", "--runs", "--method", "payments.charge")
	killLeader(t, dataDirectory, "payments", "b1")
	repeatCallkernel(t, dataDirectory, "is paused on 6 of 6 instances", "status", "--service", "payments")
	require.Equal(t, "200 []\n", sendRequest(t, "GET", chargesURL+"?booking=b1", ""))
	repeatCallkernel(t, dataDirectory, "", "resume", "payments.charge")
	require.Contains(t, sendRequest(t, "GET", bookingsURL+"b1/watch", ""), `{"state":"confirmed"}`)

	killLeader(t, dataDirectory, "payments", "b1")
	sendRequest(t, "DELETE", bookingsURL+"b1", "")
	output := repeatCallkernel(t, dataDirectory, "-", "calls", "list", "--method", "payments.refund", "--error-code", "handler_failed", "--ids")
	refundID := strings.TrimSpace(string(output))
	repeatCallkernel(t, dataDirectory, "terminated, failed", "terminate", refundID, "--yes")
	repeatCallkernel(t, dataDirectory, refundID, "calls", "list", "--error-code", "terminated")
	require.Regexp(t, `^200 \[{"key":"[^"]+","cents":50000,"is_refunded":false}]`, sendRequest(t, "GET", chargesURL+"?booking=b1", ""))

	pid := readLeaderPID(t, dataDirectory, "payments", "b2")
	sendRequest(t, "PUT", bookingsURL+"b2", strings.NewReplacer("visa", provider.TransferCard, "T1", "T2").Replace(validBody))
	kerneltest.WaitUntil(t, "the transfer", func() bool { return sendRequest(t, "GET", chargesURL+"?booking=b2", "") != "200 []\n" })
	require.NoError(t, syscall.Kill(pid, syscall.SIGKILL))
	require.Contains(t, sendRequest(t, "GET", bookingsURL+"b2/watch", ""), `{"state":"confirmed"}`)
	require.Regexp(t, `^200 \[{"key":"[^"]+","cents":50000,"is_refunded":false}]`, sendRequest(t, "GET", chargesURL+"?booking=b2", ""))
}
