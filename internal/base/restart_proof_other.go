//go:build !linux

package base

import (
	"errors"
	"fmt"
)

func openSystemRestartProof(_, _, _ string) (RestartProof, error) {
	return nil, fmt.Errorf("%w: only Linux has a tmpfs and a boot id", errors.ErrUnsupported)
}
