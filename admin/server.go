package admin

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/certs"
)

// Server is a running admin server.
type Server struct {
	httpServer *http.Server
	address    string
	// done is closed once the listener is closed.
	done chan struct{}
}

// StartNode serves [NewNodeHandler] in the background on the node's AdminAddress, or its service's AdminPort, until node
// stops. It uses the node's certificates and follows their rotation, or plain HTTP under NodeConfig.Insecure.
func StartNode(node *callkernel.Node, options Options) (*Server, error) {
	return startServer(newNodeProcess(node), options)
}

// Start is [StartNode] for a kernel from callkernel.Open.
func Start(k *callkernel.Kernel, options Options) (*Server, error) {
	return startServer(newKernelProcess(k), options)
}

func startServer(p *process, options Options) (*Server, error) {
	credentials, err := p.loadCredentials()
	if err != nil {
		return nil, err
	}
	handler, err := buildHandler(p, options, credentials)
	if err != nil {
		return nil, err
	}
	listener, err := openListener(p.name, credentials, cmp.Or(options.ListenAddress, p.getAdminAddress()))
	if err != nil {
		return nil, err
	}
	logger := p.logger.With("node", p.name)
	server := &Server{httpServer: adminapi.NewHTTPServer(handler, logger), address: listener.Addr().String(), done: make(chan struct{})}
	go func() {
		defer close(server.done)
		if err := server.httpServer.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			logger.Error("admin server stopped", "error", err)
		}
	}()
	go func() {
		select {
		case <-p.done:
			_ = server.Close() // The only error is that of closing the listener.
		case <-server.done:
		}
	}()
	return server, nil
}

func openListener(node string, credentials *certs.Credentials, address string) (net.Listener, error) {
	if address == "" {
		return nil, base.Errorf(base.CodeInvalidArgument,
			"node %q has no admin address or admin_port in the directory, and admin.Options.ListenAddress is empty", node)
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("start the admin server: %w", err)
	}
	if credentials == nil {
		return listener, nil
	}
	// Health probes and token holders have no certificate.
	return tls.NewListener(listener, credentials.NewServerConfig(tls.VerifyClientCertIfGiven)), nil
}

// Address returns the HOST:PORT on which the server listens.
func (s *Server) Address() string { return s.address }

// Close closes the server's connections, and returns once its address can be bound again.
func (s *Server) Close() error {
	err := s.httpServer.Close()
	<-s.done
	return err
}
