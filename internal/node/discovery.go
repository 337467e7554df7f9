package node

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/mux"
)

const (
	// lookupInterval is the age at which the use of a DNS answer starts another lookup.
	lookupInterval = time.Second
	lookupTimeout  = 10 * time.Second
)

// discovery caches the addresses of the services that have a DNS name. It looks a name up only while that is in use,
// and keeps the last answer through a failure of DNS.
type discovery struct {
	lifetime   context.Context
	scheduler  base.Scheduler
	lookupHost func(ctx context.Context, host string) ([]string, error)

	mutex   sync.Mutex
	answers map[string]*dnsAnswer
}

type dnsAnswer struct {
	addresses []string
	err       error
	// expiresAt is 0 during a lookup.
	expiresAt time.Duration
	// lookupStartTime is when the latest finished lookup began. onRefresh, unless nil, is called once the next one finishes.
	lookupStartTime time.Duration
	onRefresh       func()
}

// listAddresses returns the sorted HOST:PORT of each node of service, and the error of the latest lookup. It does not block.
func (d *discovery) listAddresses(service directory.Service) ([]string, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	answer := d.answers[service.DNS]
	if answer == nil {
		answer = &dnsAnswer{err: mux.ErrLookupPending, expiresAt: 1}
		d.answers[service.DNS] = answer
	}
	if answer.expiresAt != 0 && answer.expiresAt <= d.scheduler.Now().Monotonic {
		answer.expiresAt = 0
		d.scheduler.Go(func() { d.refreshAnswer(service.DNS, answer) })
	}
	return slices.Clip(answer.addresses), answer.err
}

// hasAnswerSince reports whether a lookup of service that began at or after startTime has finished, even with an error. Otherwise it
// starts a lookup unless one is running, and onRefresh is called when that finishes.
func (d *discovery) hasAnswerSince(service directory.Service, startTime time.Duration, onRefresh func()) bool {
	_, _ = d.listAddresses(service) // It creates the answer.
	d.mutex.Lock()
	defer d.mutex.Unlock()
	answer := d.answers[service.DNS]
	if answer.lookupStartTime >= startTime && !errors.Is(answer.err, mux.ErrLookupPending) {
		return true
	}
	if answer.onRefresh = onRefresh; answer.expiresAt != 0 {
		answer.expiresAt = 0
		d.scheduler.Go(func() { d.refreshAnswer(service.DNS, answer) })
	}
	return false
}

func (d *discovery) refreshAnswer(name string, answer *dnsAnswer) {
	startTime := d.scheduler.Now().Monotonic
	host, port, _ := net.SplitHostPort(name) // The directory has validated it.
	ctx, cancel := base.WithTimeout(d.lifetime, d.scheduler, lookupTimeout)
	defer cancel()
	hosts, err := d.lookupHost(ctx, host)
	addresses := make([]string, len(hosts))
	for index, host := range hosts {
		addresses[index] = net.JoinHostPort(host, port)
	}
	slices.Sort(addresses)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if answer.err, answer.expiresAt = err, d.scheduler.Now().Monotonic+lookupInterval; err == nil {
		answer.addresses = slices.Compact(addresses)
	}
	if answer.lookupStartTime = startTime; answer.onRefresh != nil {
		answer.onRefresh()
		answer.onRefresh = nil
	}
}
