//go:build !linux

package system

import (
	"errors"
	"fmt"

	"github.com/gulmarfreight/callkernel/internal/base"
)

func openRestartProof(_, _, _ string) (base.RestartProof, error) {
	return nil, fmt.Errorf("%w: only Linux has a tmpfs and a boot id", errors.ErrUnsupported)
}
