package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gulmarfreight/callkernel/internal/testing/historycheck/history"
)

const (
	// finishTimeout bounds the time in which calls must end after the last fault. The checker reports those that have not.
	finishTimeout = 2 * time.Minute
	// quietPeriod without a new row is taken as the end of all hooks and compensations.
	quietPeriod = 5 * time.Second
)

// collectFinalState waits for all calls, and reads the rows. It then cuts the power of all hosts, and reads the rows and every call again.
func (c *cluster) collectFinalState(ctx context.Context, stopClients func()) error {
	timer := time.AfterFunc(finishTimeout, stopClients)
	defer timer.Stop()
	c.load.clients.Wait()
	log.Print("the clients have finished")
	rows, err := c.listRows(ctx)
	if err != nil {
		return err
	}
	c.cancelUnconfirmedCalls(ctx, rows)
	for rowCount := -1; len(rows) != rowCount; {
		rowCount = len(rows)
		if err := sleep(ctx, quietPeriod); err != nil {
			return err
		}
		if rows, err = c.listRows(ctx); err != nil {
			return err
		}
	}
	if err := errors.Join(c.cutPower(ctx, c.hosts, func() error { return nil }), c.waitUntilReady(ctx, c.hosts)); err != nil {
		return err
	}
	rowsAfterPowerLoss, err := c.listRows(ctx)
	if err != nil {
		return err
	}
	c.readAllCalls(ctx)
	c.recorder.update(func(record *history.Record) { record.Rows, record.RowsAfterPowerLoss = rows, rowsAfterPowerLoss })
	return applyToHosts(c.hosts, func(h *host) error { return errors.Join(h.kill(), h.disk.Unmount()) })
}

// listRows returns the rows of all instances, each in commit order.
func (c *cluster) listRows(ctx context.Context) (rows []history.Row, _ error) {
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	for _, service := range services {
		hosts := c.listHosts(service)
		for _, instance := range listInstances(service) {
			for attempt := 0; ; attempt++ {
				response := hosts[attempt%len(hosts)].sendRequest(ctx, history.Request{Kind: history.ListRows, Instance: instance, Timeout: time.Minute})
				if response.ErrorCode == "" {
					rows = append(rows, response.Rows...)
					break
				}
				if err := sleep(ctx, 20*time.Millisecond); err != nil {
					return nil, fmt.Errorf("read the rows of %s: %s: %w", instance, response.ErrorText, err)
				}
			}
		}
	}
	return rows, nil
}

// cancelUnconfirmedCalls ends the calls that have committed although their clients got no confirmation, and so sent no signals.
func (c *cluster) cancelUnconfirmedCalls(ctx context.Context, rows []history.Row) {
	ctx, cancel := context.WithTimeout(ctx, finishTimeout)
	defer cancel()
	unconfirmed := map[string]history.Operation{}
	c.recorder.update(func(record *history.Record) {
		for _, operation := range record.Operations {
			if operation.Request.Kind == history.Call && operation.Response.ErrorCode != "" {
				unconfirmed[operation.Request.Order.Token] = operation
			}
		}
	})
	for _, row := range rows {
		if operation, isUnconfirmed := unconfirmed[row.Order.Token]; isUnconfirmed && row.Kind == history.CallRow {
			sender := &client{load: c.load, hosts: c.listHosts(operation.Service), order: row.Order, instance: row.Instance}
			c.load.clients.Go(func() {
				if row.Order.SignalCount > 0 {
					sender.cancelCall(ctx, row.CallID)
				}
				sender.sendUntilAnswered(ctx, history.Request{CallID: row.CallID}, history.WaitAt)
			})
		}
	}
	c.load.clients.Wait()
}

func (c *cluster) readAllCalls(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, finishTimeout)
	defer cancel()
	creations := map[string]history.Operation{}
	c.recorder.update(func(record *history.Record) {
		for _, operation := range record.Operations {
			if operation.Response.CallID != "" && operation.Response.ErrorCode == "" {
				creations[operation.Response.CallID] = operation
			}
		}
	})
	var readers errgroup.Group
	readers.SetLimit(64)
	for id, creation := range creations {
		readers.Go(func() error {
			reader := &client{load: c.load, hosts: c.listHosts(creation.Service), order: creation.Request.Order}
			reader.sendUntilAnswered(ctx, history.Request{CallID: id}, history.GetStatus)
			return ctx.Err()
		})
	}
	log.Printf("read %d calls: %v", len(creations), readers.Wait())
}
