package main

import (
	"context"
	"log"

	"github.com/gulmarfreight/callkernel"
)

func blockUntilCancelled(ctx context.Context, _ *callkernel.Tx) error {
	log.Print("the migration is blocked")
	<-ctx.Done()
	return ctx.Err()
}

func declareService(release int) serviceDeclaration {
	return serviceDeclaration{registerHandlers: func(k *callkernel.Kernel) {
		if release == 2 {
			log.Print("Migrate: ", k.Migrate(context.Background(), blockUntilCancelled))
		}
	}}
}
