package main

import (
	"context"
	"fmt"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkernelpg"
)

const backlogTenant = "backlog"

// program holds what the instances of a node share.
type program struct {
	options nodeOptions
	store   *callkernelpg.Store
}

// instance holds the handlers of one kernel.
type instance struct {
	*program
	name, term string
}

func newProgram(ctx context.Context, options nodeOptions) (_ *program, err error) {
	p := &program{options: options}
	if options.PostgreSQL != "" {
		_, p.store, err = openStore(ctx, options.PostgreSQL, options.Service)
	}
	return p, err
}

func (p *program) setUpInstance(ctx context.Context, k *callkernel.Kernel) error {
	i := &instance{program: p, name: k.Instance().Name, term: fmt.Sprint(p.options.Name, "@", time.Now().UnixMicro())}
	if p.options.Service == callerService {
		i.registerCallerHandlers(k)
	} else {
		i.registerShortHandlers(k)
		i.registerLongHandlers(k)
	}
	if err := i.registerPostgreSQLHandlers(ctx, k); err != nil {
		return err
	}
	return k.Migrate(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		_, err := tx.ExecContext(ctx, schema)
		return err
	})
}

func (i *instance) insertEffect(ctx context.Context, tx *callkernel.Tx, kind string, r request, value string) (receipt, error) {
	result := receipt{Instance: i.name, Value: value}
	err := tx.QueryRowContext(ctx, `INSERT INTO effects VALUES (NULL, ?, ?, ?, ?, ?, ?, randomblob(?)) RETURNING sequence`,
		i.name, kind, r.Key, value, i.term, time.Now().UnixNano(), r.PaddingBytes).Scan(&result.Sequence)
	return result, err
}

// newInsertHandler returns a handler that inserts one effect, whose value is the id of its call. The response repeats the request's text.
func (i *instance) newInsertHandler(m *method) func(context.Context, *callkernel.Tx, request) (receipt, error) {
	return func(ctx context.Context, tx *callkernel.Tx, r request) (receipt, error) {
		info, _ := callkernel.GetCallInfo(ctx)
		result, err := i.insertEffect(ctx, tx, m.String(), r, info.CallID.String())
		result.Value += r.Text
		return result, err
	}
}

// newEnqueueHandler returns a handler that makes request.Count calls of m for one tenant. Without a Text, each has its own routing key.
func (i *instance) newEnqueueHandler(own, m *method) func(context.Context, *callkernel.Tx, request) (receipt, error) {
	return func(ctx context.Context, tx *callkernel.Tx, r request) (receipt, error) {
		for index := range r.Count {
			call := request{Key: fmt.Sprint(r.Key, "/", index), Account: r.Text, Delay: r.Delay}
			if call.Account == "" {
				call.Account = call.Key
			}
			if _, err := m.Call(ctx, tx, call, callkernel.WithRoutingKey(call.Account), callkernel.WithFairnessKey(backlogTenant)); err != nil {
				return receipt{}, err
			}
		}
		return i.insertEffect(ctx, tx, own.String(), r, "")
	}
}

func (i *instance) registerCallerHandlers(k *callkernel.Kernel) {
	notifyMethod.HandleTx(k, i.newInsertHandler(notifyMethod))
	reserveMethod.HandleTx(k, i.newInsertHandler(reserveMethod))
	enqueueChargesMethod.HandleTx(k, i.newEnqueueHandler(enqueueChargesMethod, chargeMethod))
	enqueueExportsMethod.HandleTx(k, i.newEnqueueHandler(enqueueExportsMethod, exportMethod))
	payoutMethod.OnResult(k, func(ctx context.Context, tx *callkernel.Tx, result callkernel.Result[request, receipt]) error {
		_, err := i.insertEffect(ctx, tx, kindResult, result.Request, result.State.String())
		return err
	})
}

func (i *instance) registerShortHandlers(k *callkernel.Kernel) {
	depositMethod.HandleTx(k, i.runDeposit)
	broadcastMethod.HandleTx(k, i.newInsertHandler(broadcastMethod))
	deleteBookingsMethod.HandleTx(k, func(ctx context.Context, tx *callkernel.Tx, r request) (receipt, error) {
		if _, err := tx.ExecContext(ctx, `DELETE FROM bookings`); err != nil {
			return receipt{}, err
		}
		return i.insertEffect(ctx, tx, deleteBookingsMethod.String(), r, "")
	})
	listQuery.Handle(k, func(ctx context.Context, tx *callkernel.Tx, after int64) ([]effect, error) {
		return queryEffects(ctx, tx, selectEffects+` WHERE sequence > ? ORDER BY sequence LIMIT ?`, after, pageSize)
	})
	tickMethod.HandleTx(k, func(ctx context.Context, tx *callkernel.Tx, tick callkernel.Tick) (receipt, error) {
		return i.insertEffect(ctx, tx, tick.Schedule, request{Key: fmt.Sprint(tick.Time.Unix())}, "")
	})
	if i.options.HasSchedules {
		schedule := callkernel.Schedule{Name: kindServiceTick, Cron: "* * * * * *", Missed: callkernel.FireAllMissed, Overlap: callkernel.QueueOverlap}
		callkernel.DeclareSchedule(k, schedule, tickMethod, callkernel.WithRoutingKey("ticks"))
		schedule.Name, schedule.EveryInstance = kindInstanceTick, true
		callkernel.DeclareSchedule(k, schedule, tickMethod)
	}
}

// runDeposit changes three tables. If request.Count is set, it also calls notifyMethod, and its effect has the id of that call.
func (i *instance) runDeposit(ctx context.Context, tx *callkernel.Tx, r request) (receipt, error) {
	var value string
	if r.Count > 0 {
		id, err := notifyMethod.Call(ctx, tx, request{Key: r.Key, Account: r.Account}, r.getCallOptions()...)
		if err != nil {
			return receipt{}, err
		}
		value = id.String()
	}
	_, err := tx.ExecContext(ctx, `INSERT INTO balances VALUES (?, 1) ON CONFLICT DO UPDATE SET deposit_count = deposit_count + 1`, r.Account)
	if err == nil {
		_, err = tx.ExecContext(ctx, `INSERT OR IGNORE INTO bookings VALUES (?)`, r.Key)
	}
	if err != nil {
		return receipt{}, err
	}
	return i.insertEffect(ctx, tx, depositMethod.String(), r, value)
}
