package main

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"slices"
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
operator certificate, so the browser needs none. The printed address contains a secret token, and a link works
in a new tab while another tab of the page is open.

The page refreshes each second, and follows changes of the directory file and of DNS. An instance that does not answer delays
nothing else. The search box takes a call id, a routing key, an idempotency key, the value of a label, or NAME=VALUE.
"Failed calls" counts the stored ones whose hooks and parent have finished, up to 10,000 per instance.`,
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
	api := adminapi.Server{
		GetDeployment: s.watchDeployment(ctx),
		Logger:        logger,
		IdentifyOperator: func(request *http.Request) (string, error) {
			if !adminapi.HasToken(request, token) {
				return "", base.Errorf(base.CodePermissionDenied, "open the complete address that 'callkernel ui' printed")
			}
			return "(token)", nil
		},
	}
	if s.address == "" {
		api.PurgeCalls = s.purgeForPage
	}
	server := adminapi.NewHTTPServer(api.NewHandler(), logger)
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

// watchDeployment returns a function that follows the directory file, or the node at --address. A failure leaves the last result in use.
func (s *session) watchDeployment(ctx context.Context) func() adminapi.Deployment {
	const reloadInterval = time.Second
	var mutex sync.Mutex
	var loadTime time.Time
	deployment := adminapi.Deployment{Instances: s.selected, Services: s.services}
	return func() adminapi.Deployment {
		mutex.Lock()
		defer mutex.Unlock()
		if time.Since(loadTime) >= reloadInterval {
			deployment = s.reloadDeployment(ctx, deployment)
			loadTime = time.Now()
		}
		return deployment
	}
}

func (s *session) reloadDeployment(ctx context.Context, previous adminapi.Deployment) adminapi.Deployment {
	if s.address == "" {
		snapshot, err := s.loadLockedDirectory()
		if err != nil {
			previous.Problem = "The page uses an earlier version of the directory: " + err.Error()
			return previous
		}
		return s.filterDeployment(s.remote.GetDeployment(snapshot))
	}
	const reloadTimeout = 2 * time.Second
	ctx, cancel := context.WithTimeout(ctx, reloadTimeout)
	defer cancel()
	deployment, err := s.remote.GetDeploymentAt(ctx, s.address)
	if err != nil {
		previous.Problem = "The page uses an earlier list of the node's instances: " + err.Error()
		return previous
	}
	names, err := s.remote.ListServiceInstancesAt(ctx, s.address)
	if err != nil {
		deployment.Problem = "The page covers only the instances that the node runs, and cannot name the others: " + err.Error()
	}
	names = slices.DeleteFunc(names, func(name string) bool { return !s.isSelected(name, deployment.Services[0].Name) })
	deployment.Instances, deployment.ListServiceInstances = s.filterDeployment(deployment).Instances, func() []string { return names }
	return deployment
}
