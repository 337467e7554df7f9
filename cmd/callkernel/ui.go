package main

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/base"
)

func newUICommand(c *cli) *cobra.Command {
	var port uint16
	command := &cobra.Command{
		Use:   "ui",
		Short: "Serve the status page of the selected instances to a browser on this machine",
		Long: `Serve the status page of the selected instances on 127.0.0.1, until interrupted. The page acts with your
operator certificate, so the browser needs none. The printed address contains a secret token.`,
		Args: cobra.NoArgs,
		RunE: c.runChange(func(ctx context.Context, s *session, _ []string) error { return s.servePage(ctx, port) }),
	}
	command.Flags().Uint16Var(&port, "port", 0, "TCP `PORT` to listen on; default: a free one")
	return command
}

// servePage requires a token because other local users and other sites' pages can also reach a
// loopback port.
func (s *session) servePage(ctx context.Context, port uint16) error {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: int(port)})
	if err != nil {
		return err
	}
	defer listener.Close()
	token, logger := rand.Text(), slog.New(slog.NewTextHandler(s.stderr, nil))
	server := adminapi.NewHTTPServer(adminapi.Server{
		GetDeployment: s.watchDeployment(),
		Logger:        logger,
		IdentifyOperator: func(request *http.Request) (string, error) {
			if !adminapi.HasToken(request, token) {
				return "", base.Errorf(base.CodePermissionDenied, "open the complete address that 'callkernel ui' printed")
			}
			return "(token)", nil
		},
	}.NewHandler(), logger)
	location := "http://" + listener.Addr().String() + "/#token=" + token
	if err := s.printResult(map[string]string{"url": location}, func(p *printer) { p.printLine("%s", location) }); err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// watchDeployment returns a function that follows the directory file. An invalid file leaves the last valid one in use.
func (s *session) watchDeployment() func() adminapi.Deployment {
	const reloadInterval = time.Second
	var mutex sync.Mutex
	deployment, loadTime := adminapi.Deployment{Instances: s.selected, Services: s.services}, time.Now()
	return func() adminapi.Deployment {
		mutex.Lock()
		defer mutex.Unlock()
		if s.address != "" || time.Since(loadTime) < reloadInterval {
			return deployment
		}
		loadTime = time.Now()
		if snapshot, err := s.loadDirectory(); err != nil {
			deployment.Problem = "The page uses an earlier version of the directory: " + err.Error()
		} else {
			deployment = s.filterDeployment(s.remote.GetDeployment(snapshot))
		}
		return deployment
	}
}
