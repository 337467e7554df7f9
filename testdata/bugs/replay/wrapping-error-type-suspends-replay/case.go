package main

import (
	"context"
	"errors"
	"fmt"

	ck "github.com/gulmarfreight/callkernel"
)

// ProviderError has only exported fields, and its text does not depend on Err.
type ProviderError struct {
	Status int
	Err    error
}

func (e *ProviderError) Error() string { return fmt.Sprint("provider status ", e.Status) }
func (e *ProviderError) Unwrap() error { return e.Err }

func handleBooking(ctx context.Context, run *ck.Run, _ Request) (ck.CommitFunc[string], error) {
	_, err := ck.Do(ctx, run, "discount", func(context.Context) (bool, error) {
		providerErr := &ProviderError{Status: 404}
		if isFlagSet("wrap") {
			providerErr.Err = errors.New("not found")
		}
		return false, ck.Permanent(providerErr)
	})
	if providerErr, ok := errors.AsType[*ProviderError](err); !ok || providerErr.Status != 404 {
		return nil, err
	}
	_, err = ck.Do(ctx, run, "dock", func(context.Context) (bool, error) {
		if run.Info().Attempt == 1 {
			return false, errors.New("503 Service Unavailable")
		}
		return true, nil
	})
	return nil, err
}

func registerHandlers(k *ck.Kernel) {
	if *service == "booking" {
		Book.Handle(k, handleBooking)
	}
}
