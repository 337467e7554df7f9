package instance

import (
	"context"
	"errors"
)

func (n *node) runMovableInstances(context.Context) error {
	return errors.New(`"nodes" and "failover" need callkernel.OpenNode, which this build lacks`)
}
