package transport

import (
	"cmp"
	"context"
	"errors"
	"net"
	"sync"
	"time"
)

const (
	// lookupTimeout allows for two unresponsive name servers, each of which takes 5 seconds.
	lookupTimeout = 13 * time.Second
	// connectTimeout applies to each IP address.
	connectTimeout = 2 * time.Second
	// longConnectTimeout replaces it after shortConnectCount timeouts in a row, since the round trip itself may be longer.
	// Most dials stay short, so that a peer with a new address is found soon.
	longConnectTimeout = 6 * time.Second
	shortConnectCount  = 2
	// attemptDelay is how long an IP address is tried alone before the next one is tried too (RFC 8305).
	attemptDelay = 250 * time.Millisecond
)

// connectTimeouts counts the dials to each address that have timed out in a row. An entry lasts until the next long dial.
type connectTimeouts struct{ counts sync.Map }

// runDial calls dial with the timeout that is due for address.
func (c *connectTimeouts) runDial(address string, dial func(timeout time.Duration) (net.Conn, error)) (net.Conn, error) {
	stored, _ := c.counts.LoadAndDelete(address)
	count, _ := stored.(int)
	if count == shortConnectCount {
		return dial(longConnectTimeout)
	}
	conn, err := dial(connectTimeout)
	if netErr, isNetError := errors.AsType[net.Error](err); isNetError && netErr.Timeout() {
		c.counts.Store(address, count+1)
	}
	return conn, err
}

// dialAddress returns a connection to the first IP address of address that answers. net.Dialer tries the
// addresses of one family in sequence, so each that drops packets would cost every dial a whole timeout.
func dialAddress(ctx context.Context, address string, timeout time.Duration) (net.Conn, error) {
	targets, err := resolveAddress(ctx, address)
	if err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	conn, err := connectFirst(ctx, targets, timeout)
	if err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	return conn, nil
}

func resolveAddress(ctx context.Context, address string) ([]string, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil || host == "" { // An empty host is the local system.
		return []string{address}, err
	}
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	targets, err := net.DefaultResolver.LookupHost(ctx, host)
	for index, ip := range targets {
		targets[index] = net.JoinHostPort(ip, port)
	}
	return targets, err
}

// connectFirst returns the first connection to one of targets, or the first error. No attempt outlives it.
func connectFirst(ctx context.Context, targets []string, timeout time.Duration) (first net.Conn, firstErr error) {
	type result struct {
		conn net.Conn
		err  error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan result)
	dialer := net.Dialer{Timeout: timeout, KeepAlive: keepAliveUnset}
	for pendingCount := 0; len(targets) > 0 || pendingCount > 0; {
		var delay <-chan time.Time
		if len(targets) > 0 {
			go func(target string) {
				conn, err := dialer.DialContext(ctx, "tcp", target)
				results <- result{conn, err}
			}(targets[0])
			if targets, pendingCount = targets[1:], pendingCount+1; len(targets) > 0 {
				delay = time.After(attemptDelay)
			}
		}
		select {
		case <-delay:
		case attempt := <-results:
			pendingCount--
			switch {
			case attempt.err != nil:
				firstErr = cmp.Or(firstErr, attempt.err)
			case first != nil:
				_ = attempt.conn.Close() // It was never used.
			default:
				first, targets = attempt.conn, nil
				cancel()
			}
		}
	}
	if first != nil {
		return first, nil
	}
	return nil, firstErr
}
