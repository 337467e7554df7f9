package transport

import (
	"cmp"
	"context"
	"net"
	"time"
)

const (
	// lookupTimeout allows for two silent name servers, each of which takes 5 seconds.
	lookupTimeout = 13 * time.Second
	// connectTimeout applies to each IP address.
	connectTimeout = 2 * time.Second
	// attemptDelay is how long an IP address is tried alone before the next one is tried too (RFC 8305).
	attemptDelay = 250 * time.Millisecond
)

// dialAddress returns a connection to the first IP address of address that answers. net.Dialer tries the
// addresses of one family in sequence, so each that drops packets would cost every dial a whole timeout.
func dialAddress(ctx context.Context, address string) (net.Conn, error) {
	targets, err := resolveAddress(ctx, address)
	if err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	conn, err := connectFirst(ctx, targets)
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
func connectFirst(ctx context.Context, targets []string) (first net.Conn, firstErr error) {
	type result struct {
		conn net.Conn
		err  error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan result)
	dialer := net.Dialer{Timeout: connectTimeout, KeepAlive: keepAliveUnset}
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
