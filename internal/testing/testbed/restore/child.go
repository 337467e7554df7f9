package restore

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/admin"
	"github.com/gulmarfreight/callkernel/callkernelhttp"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/deployment"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/process"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/report"
)

const (
	// ChildCommand is the first argument of a child process. The second is the input of RunChild.
	ChildCommand = "restore-process"

	// The shop calls the ledger for each order, and the ledger calls the shop back. Only the ledger has an archive, and loses its disks.
	shopService, ledgerService = "shop", "ledger"
	sampleInterval             = 200 * time.Millisecond
)

// The tables have no unique key, so that a second effect shows as a second row.
var schemas = map[string]string{
	shopService:   `CREATE TABLE IF NOT EXISTS receipts (number INTEGER NOT NULL)`,
	ledgerService: `CREATE TABLE IF NOT EXISTS entries (number INTEGER NOT NULL, posted_at INTEGER NOT NULL, memo TEXT NOT NULL)`,
}

var (
	// postEntry takes the number of an order, and returns the Unix time in nanoseconds at which its handler ran.
	postEntry   = callkernel.NewMethod[int64, int64](ledgerService, "post")
	sendReceipt = callkernel.NewMethod[int64, struct{}](shopService, "receipt")
	// deleteEntries is the mistake. It deletes the entries below a number, and returns their count.
	deleteEntries = callkernel.NewMethod[int64, int64](ledgerService, "delete")
)

type childSpec struct {
	Name, Service    string
	Layout           deployment.Layout
	ArchiveDirectory string
	// APIAddress serves callkernelhttp.
	APIAddress string
}

func (s childSpec) getDataDirectory() string { return s.Layout.InstanceFile(s.Name, "data") }

// counters are the totals of a process, which prints them as lines of JSON.
type counters struct{ Syncs, Deliveries, Failovers int64 }

func setUpInstance(ctx context.Context, k *callkernel.Kernel) error {
	if k.Instance().Service == ledgerService {
		postEntry.HandleTx(k, handlePost)
		deleteEntries.HandleTx(k, func(ctx context.Context, tx *callkernel.Tx, limit int64) (int64, error) {
			result, err := tx.ExecContext(ctx, `DELETE FROM entries WHERE number < ?`, limit)
			if err != nil {
				return 0, err
			}
			return result.RowsAffected()
		})
	} else {
		sendReceipt.HandleTx(k, func(ctx context.Context, tx *callkernel.Tx, number int64) (struct{}, error) {
			_, err := tx.ExecContext(ctx, `INSERT INTO receipts VALUES (?)`, number)
			return struct{}{}, err
		})
	}
	return k.Migrate(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		_, err := tx.ExecContext(ctx, schemas[k.Instance().Service])
		return err
	})
}

func handlePost(ctx context.Context, tx *callkernel.Tx, number int64) (int64, error) {
	postedAt := time.Now().UnixNano()
	_, err := tx.ExecContext(ctx, `INSERT INTO entries VALUES (?, ?, hex(randomblob(100)))`, number, postedAt)
	if err == nil {
		_, err = sendReceipt.Call(ctx, tx, number, callkernel.WithRoutingKey(formatRoutingKey(number)))
	}
	return postedAt, err
}

// RunChild runs a node until it is killed or ctx ends.
func RunChild(ctx context.Context, encodedSpec string, output io.Writer) error {
	var spec childSpec
	if err := json.Unmarshal([]byte(encodedSpec), &spec); err != nil {
		return err
	}
	directory, err := callkernel.LoadDirectory(spec.Layout.DirectoryFile())
	if err != nil {
		return err
	}
	config := callkernel.NodeConfig{
		Name: spec.Name, DataDirectory: spec.getDataDirectory(), Directory: directory, TLS: spec.Layout.BuildConfig(spec.Name, directory).TLS,
		Setup: setUpInstance,
	}
	if spec.Service == ledgerService {
		config.Archive = &callkernel.ArchiveConfig{Directory: spec.ArchiveDirectory}
	}
	node, err := callkernel.OpenNode(base.WithEnvironment(ctx, base.Environment{RestartProofDirectory: process.GetMemoryDirectory()}), config)
	if err == nil && directory.GetLock(spec.Service) == nil {
		err = deployment.InitService(ctx, node, directory)
	}
	if err != nil {
		return err
	}
	_, adminErr := admin.StartNode(node, admin.Options{})
	handler, err := callkernelhttp.NewHandler(node, callkernelhttp.Options{AllowAnonymous: true},
		callkernelhttp.ExposeMethod(postEntry, formatRoutingKey), callkernelhttp.ExposeMethodOnAll(deleteEntries))
	if err := errors.Join(adminErr, err); err != nil {
		return err
	}
	go printCounters(ctx, node, output)
	server := &http.Server{Addr: spec.APIAddress, Handler: handler}
	context.AfterFunc(ctx, func() { _ = server.Close() }) // The process exits anyway.
	return server.ListenAndServe()
}

func printCounters(ctx context.Context, node *callkernel.Node, output io.Writer) {
	deliveries := map[*callkernel.Kernel]int64{} // It keeps the kernels that have left the node.
	for ; ctx.Err() == nil; process.Sleep(ctx, sampleInterval) {
		sampleCtx, cancel := context.WithTimeout(ctx, sampleInterval)
		for _, k := range node.ListKernels() {
			if stats, err := k.GetStats(sampleCtx); err == nil {
				deliveries[k] = max(deliveries[k], int64(stats.Events[report.EventCallReceived]))
			}
		}
		cancel()
		stats := node.GetStats()
		total := counters{Syncs: int64(stats.Syncs), Failovers: int64(stats.Failovers)}
		for _, count := range deliveries {
			total.Deliveries += count
		}
		if json.NewEncoder(output).Encode(total) != nil {
			return
		}
	}
}
