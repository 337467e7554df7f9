package database

import (
	"context"
	"errors"
	"io/fs"

	"github.com/gulmarfreight/callkernel/internal/database/pagefile"
	"github.com/gulmarfreight/callkernel/internal/database/sqlite"
)

type damageKey struct{}

// IsChecksumMismatch reports whether err comes from a page or a WAL frame that does not match its checksum.
func IsChecksumMismatch(err error) bool { return errors.Is(err, pagefile.ErrChecksumMismatch) }

// IsReadFailure reports whether the operating system could not read a file.
func IsReadFailure(err error) bool {
	failure, ok := errors.AsType[*fs.PathError](err)
	return ok && failure.Op == "read" || sqlite.IsReadFailure(err)
}

// WithDamage returns a context with which DB.View fails with damage, as if its own read had returned that. It passes
// the error of a Reader to the DB of the same file, through the public API of a kernel.
func WithDamage(ctx context.Context, damage error) context.Context {
	return context.WithValue(ctx, damageKey{}, damage)
}

func getDamage(ctx context.Context) error {
	damage, _ := ctx.Value(damageKey{}).(error)
	return damage
}
