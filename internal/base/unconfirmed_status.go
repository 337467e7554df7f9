package base

import "context"

type unconfirmedStatusKey struct{}

// AllowUnconfirmedStatus returns a context under which a status read does not wait for the callee after a takeover. The record can then
// be behind an outcome that a Wait has returned, so Kernel.GetStatus and Node.GetStatus return it with the state and revision 0.
func AllowUnconfirmedStatus(ctx context.Context) context.Context {
	return context.WithValue(ctx, unconfirmedStatusKey{}, true)
}

// AllowsUnconfirmedStatus reports whether ctx comes from AllowUnconfirmedStatus.
func AllowsUnconfirmedStatus(ctx context.Context) bool {
	return ctx.Value(unconfirmedStatusKey{}) != nil
}
