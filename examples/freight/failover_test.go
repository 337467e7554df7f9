package main

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/examples/freight/provider"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

// holdingProvider keeps every charge in transit until release is called.
type holdingProvider struct {
	http.Handler

	// senders and statuses receive the node and then the status code of each charge.
	senders  chan string
	statuses chan int
	released chan struct{}
	release  func()
}

func (p *holdingProvider) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.Method != http.MethodPut {
		p.Handler.ServeHTTP(w, r)
		return
	}
	body, _ := io.ReadAll(r.Body)
	p.senders <- r.UserAgent()
	<-p.released
	response := httptest.NewRecorder()
	p.Handler.ServeHTTP(response, httptest.NewRequest(r.Method, r.URL.Path, bytes.NewReader(body)))
	w.WriteHeader(response.Code)
	p.statuses <- response.Code
}

func TestPausedLeaderCannotChargeAfterItsSuccessorHasAborted(t *testing.T) {
	t.Parallel()
	ledger, err := provider.OpenLedger(":memory:")
	require.NoError(t, err)
	defer ledger.Close()
	holder := &holdingProvider{
		Handler: provider.NewHandler(ledger), senders: make(chan string, 100), statuses: make(chan int, 100), released: make(chan struct{}),
	}
	holder.release = sync.OnceFunc(func() { close(holder.released) })
	server := httptest.NewServer(holder)
	defer server.Close()
	defer holder.release()

	dataDirectory, apiAddress := writeDirectory(t), kerneltest.ReserveAddress(t)
	directory, err := callkernel.LoadDirectory(filepath.Join(dataDirectory, "directory.yaml"))
	require.NoError(t, err)
	nodes := make(map[string]*exec.Cmd)
	for _, node := range directory.ListInstances() {
		command := startMain(t, "-process", node.Name, "-data-dir", dataDirectory, "-api", apiAddress, "-webhooks=",
			"-provider", server.Listener.Addr().String())
		nodes[node.Name] = command
		t.Cleanup(func() {
			require.NoError(t, command.Process.Kill())
			require.Error(t, command.Wait())
		})
	}
	initServices(t, dataDirectory)
	bookingURL := "http://" + apiAddress + "/bookings/b1"
	countCharges := func(condition string) (count int) {
		require.NoError(t, ledger.QueryRow("SELECT count(*) FROM charges WHERE "+condition).Scan(&count))
		return count
	}

	sendRequest(t, "PUT", bookingURL, validBody)
	leader := nodes[<-holder.senders]
	require.NoError(t, leader.Process.Signal(syscall.SIGSTOP))
	sendRequest(t, "DELETE", bookingURL, "")
	kerneltest.WaitUntil(t, "the successor's OnAbort", func() bool { return countCharges("is_refunded") == 1 })
	require.NoError(t, leader.Process.Signal(syscall.SIGCONT))
	holder.release()
	require.Equal(t, http.StatusPaymentRequired, <-holder.statuses)
	require.Contains(t, sendRequest(t, "GET", bookingURL+"/watch", ""), `{"state":"cancelled"}`)
	require.Zero(t, countCharges("cents IS NOT NULL"))
}
