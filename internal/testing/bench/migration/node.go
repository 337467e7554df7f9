package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/deployment"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/process"
)

const (
	serviceName   = "store"
	largeInstance = serviceName + ".0"
	// Four rows fill a page, and an insert of fillRowCount rows is an ordinary commit.
	rowBytes, fillRowCount = 1000, 4000
	// oversizedRowCount exceeds what an Update may change.
	oversizedRowCount = 600_000
	// updateInterval is that of each other instance.
	updateInterval = 10 * time.Millisecond

	createTables = `CREATE TABLE IF NOT EXISTS items (id INTEGER PRIMARY KEY, body BLOB); CREATE TABLE IF NOT EXISTS events (body BLOB)`
	insertItems  = `WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < ?)
		INSERT INTO items (body) SELECT randomblob(?) FROM numbers`
	insertEmptyItems = `WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < ?)
		INSERT INTO items (body) SELECT zeroblob(?) FROM numbers`
	rebuildItems = `CREATE TABLE new_items (id INTEGER PRIMARY KEY, is_rebuilt INTEGER NOT NULL DEFAULT 1, body BLOB NOT NULL);
		INSERT INTO new_items SELECT id, 1, body FROM items; DROP TABLE items; ALTER TABLE new_items RENAME TO items`
)

type action string

const (
	actionStatus    action = "status"
	actionFill      action = "fill"
	actionStartLoad action = "start-load"
	actionMigrate   action = "migrate"
	actionOversized action = "oversized-update"
	actionStopLoad  action = "stop-load"
	actionStop      action = "stop"
)

type request struct {
	Action   action
	RowCount int64
}

type reply struct {
	Error string
	// IsSettled says that the node runs its share of the instances, each with all its copies.
	IsSettled bool
	// AppliedIndex is that of the large instance, and TermSum grows with every election of any instance.
	AppliedIndex, TermSum uint64
	AttemptCount          int
	PeakRSSBytes          int64
	// Samples has an element for each other instance that the node runs.
	Samples [][]sample
}

// sample is one update. Its latency counts from the time at which it was due.
type sample struct {
	DueAt        time.Time
	Milliseconds float64
	HasFailed    bool
}

// node is a child process.
type node struct {
	*callkernel.Node
	attemptCount int
	stopLoad     context.CancelFunc
	load         sync.WaitGroup
	samples      [][]sample
}

func buildStatement(query string, args ...any) callkernel.TxFunc {
	return func(ctx context.Context, tx *callkernel.Tx) error {
		_, err := tx.ExecContext(ctx, query, args...)
		return err
	}
}

// runNode takes the data directory, the node's index and every node's address as arguments.
func runNode() error {
	ctx, name := context.Background(), serviceName+"-"+flag.Arg(1)
	var entries []callkernel.Instance
	for index, address := range flag.Args()[2:] {
		entries = append(entries, callkernel.Instance{Name: fmt.Sprint(serviceName, "-", index), Service: serviceName, Address: address})
	}
	directory, err := callkernel.NewDirectoryWithServices([]callkernel.Service{{Name: serviceName, Instances: instanceCount}}, entries...)
	if err != nil {
		return err
	}
	environment := base.Environment{RestartProofDirectory: process.GetMemoryDirectory()}
	opened, err := callkernel.OpenNode(base.WithEnvironment(ctx, environment), callkernel.NodeConfig{
		Name: name, DataDirectory: filepath.Join(flag.Arg(0), name), Directory: directory, Insecure: true,
		Logger: slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelError})),
		Setup: func(ctx context.Context, k *callkernel.Kernel) error {
			return k.Update(ctx, buildStatement(createTables))
		},
	})
	if err == nil {
		err = deployment.InitService(ctx, opened, directory)
	}
	if err != nil {
		return err
	}
	n, requests, replies := &node{Node: opened}, json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout)
	for r := (request{}); r.Action != actionStop; {
		if err := requests.Decode(&r); err != nil {
			return err
		}
		if err := replies.Encode(n.buildReply(r.Action, n.runAction(ctx, r))); err != nil {
			return err
		}
	}
	ended, cancel := context.WithCancel(ctx)
	cancel()
	_ = n.Shutdown(ended) // All nodes stop, so each keeps its copies.
	return nil
}

func (n *node) runAction(ctx context.Context, r request) (err error) {
	var large *callkernel.Kernel
	others := slices.DeleteFunc(n.ListKernels(), func(k *callkernel.Kernel) bool {
		if k.Instance().Name == largeInstance {
			large = k
		}
		return k == large
	})
	switch {
	case r.Action == actionFill && large != nil:
		for remainingCount := r.RowCount; remainingCount > 0 && err == nil; remainingCount -= fillRowCount {
			err = large.Update(ctx, buildStatement(insertItems, min(remainingCount, fillRowCount), rowBytes))
		}
	case r.Action == actionMigrate && large != nil:
		err = large.Migrate(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
			n.attemptCount++
			return buildStatement(rebuildItems)(ctx, tx)
		})
	case r.Action == actionOversized && large != nil:
		if err = large.Update(ctx, buildStatement(insertEmptyItems, oversizedRowCount, rowBytes)); errors.Is(err, callkernel.ErrTransactionTooLarge) {
			return nil
		}
		return fmt.Errorf("expected transaction_too_large, got %w", err)
	case r.Action == actionStartLoad:
		ctx, n.stopLoad = context.WithCancel(ctx)
		n.samples = make([][]sample, len(others))
		for index, k := range others {
			n.load.Go(func() { n.samples[index] = runUpdates(ctx, k) })
		}
	case r.Action == actionStopLoad:
		n.stopLoad()
		n.load.Wait()
	}
	return err
}

// runUpdates starts an update every updateInterval, whether or not the earlier ones have returned.
func runUpdates(ctx context.Context, k *callkernel.Kernel) (samples []sample) {
	var updates sync.WaitGroup
	var mutex sync.Mutex
	for dueAt := time.Now(); ctx.Err() == nil; dueAt = dueAt.Add(updateInterval) {
		time.Sleep(time.Until(dueAt))
		updates.Go(func() {
			err := k.Update(context.WithoutCancel(ctx), buildStatement("INSERT INTO events VALUES (randomblob(256))"))
			latency := time.Since(dueAt)
			mutex.Lock()
			defer mutex.Unlock()
			samples = append(samples, sample{DueAt: dueAt, Milliseconds: float64(latency.Microseconds()) / 1000, HasFailed: err != nil})
		})
	}
	updates.Wait()
	return samples
}

func (n *node) buildReply(finished action, err error) reply {
	r := reply{AttemptCount: n.attemptCount, PeakRSSBytes: process.GetOwnUsage().PeakRSSBytes}
	if err = errors.Join(err, n.Err()); err != nil {
		r.Error = err.Error()
	}
	if finished == actionStopLoad {
		r.Samples = n.samples
	}
	r.IsSettled = len(n.ListKernels()) == instanceCount/nodeCount
	for _, replica := range n.GetStats().Replicas {
		r.IsSettled, r.TermSum = r.IsSettled && replica.Copies == nodeCount, r.TermSum+replica.Term
		if replica.Instance == largeInstance {
			r.AppliedIndex = replica.AppliedIndex
		}
	}
	return r
}
