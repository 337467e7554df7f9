// The operations that b445def9 lacks.

package main

import (
	"context"
	"strings"

	ck "github.com/gulmarfreight/callkernel"
)

func init() {
	// The key has the form INSTANCE:SUFFIX.
	laterOperations["charge-instance"] = func(ctx context.Context, node *ck.Node, key string) (any, error) {
		instance, _, _ := strings.Cut(key, ":")
		id, err := charge.Submit(ctx, node, key, key, ck.WithInstance(instance))
		if err == nil {
			_, err = charge.WaitAt(ctx, node, id)
		}
		return id.String(), err
	}
}
