package supervisor

import (
	"context"
	"errors"

	"github.com/gulmarfreight/callkernel/internal/testbed/scenario"
)

func (m *member) replaceDatabase(context.Context, *scenario.Event) error {
	return errors.ErrUnsupported
}
