// Command service is the node of both services of historycheck. It uses only the public API, and also compiles against release
// b445def9 with the tag oldrelease. It checks nothing: it performs each history.Request, and returns what the library has returned.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"net"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/admin"
	"github.com/gulmarfreight/callkernel/internal/testing/historycheck/history"
)

const shutdownTimeout = 20 * time.Second

type program struct {
	history.NodeSettings
	node      *callkernel.Node
	eventFile *os.File
}

func main() {
	log.SetFlags(log.Ltime | log.Lmicroseconds)
	if len(os.Args) != 2 {
		log.Fatal("usage: service NODE_SETTINGS_AS_JSON")
	}
	if err := runNode(os.Args[1]); err != nil {
		log.Fatal(err)
	}
}

func runNode(encodedSettings string) (err error) {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	p := &program{}
	if err := json.Unmarshal([]byte(encodedSettings), &p.NodeSettings); err != nil {
		return err
	}
	if p.eventFile, err = os.OpenFile(p.EventPath, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600); err != nil {
		return err
	}
	directory, err := callkernel.LoadDirectory(p.DirectoryPath)
	if err != nil {
		return err
	}
	certificatePrefix := filepath.Join(p.CertificateDirectory, "services", p.Service)
	config := callkernel.NodeConfig{
		Name: p.Name, DataDirectory: p.DataDirectory, Directory: directory, Setup: p.setUpInstance, Retention: p.Retention,
		TLS: &callkernel.TLSConfig{
			CAFile: filepath.Join(p.CertificateDirectory, "ca.crt"), CertFile: certificatePrefix + ".crt", KeyFile: certificatePrefix + ".key",
		},
	}
	p.addReleaseSettings(&config)
	if p.node, err = callkernel.OpenNode(ctx, config); err != nil {
		return err
	}
	if _, err := admin.StartNode(p.node, admin.Options{}); err != nil {
		return err
	}
	os.RemoveAll(p.SocketPath)
	listener, err := net.Listen("unix", p.SocketPath)
	if err != nil {
		return err
	}
	go func() { log.Fatal(http.Serve(listener, p)) }()
	select {
	case <-ctx.Done():
	case <-p.node.Done():
		return fmt.Errorf("the node has stopped: %w", p.node.Err())
	}
	// Requests continue during the shutdown.
	shutdownCtx, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
	defer cancel()
	if err := p.node.Shutdown(shutdownCtx); !errors.Is(err, callkernel.ErrReplicasNeeded) {
		return err
	}
	return nil
}

// ServeHTTP performs one history.Request.
func (p *program) ServeHTTP(writer http.ResponseWriter, httpRequest *http.Request) {
	var request history.Request
	if err := json.NewDecoder(httpRequest.Body).Decode(&request); err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	ctx, cancel := context.WithTimeout(httpRequest.Context(), request.Timeout)
	defer cancel()
	response := p.performRequest(ctx, request)
	if err := json.NewEncoder(writer).Encode(response); err != nil || request.ProcessSignal == 0 || response.GetFinalState() == "" {
		return
	}
	if err := errors.Join(http.NewResponseController(writer).Flush(), syscall.Kill(os.Getpid(), request.ProcessSignal)); err != nil {
		log.Print(err)
	}
}
