package main

import (
	"context"
	"net/http"
	"os"

	ck "github.com/gulmarfreight/callkernel"
)

var settled = ck.NewCallback[string]("settled")

func init() {
	// Each step writes the token of a new callback to the file "token-STEP", and waits for its completion.
	executeOtherStep = func(ctx context.Context, run *ck.Run, step Step, _ *[]string) error {
		pending, err := settled.Create(ctx, run, step.Name)
		if err != nil {
			return err
		}
		if err := os.WriteFile("token-"+step.Name, []byte(pending.Token()), 0o600); err != nil {
			return err
		}
		_, err = pending.Wait(ctx, "settlement")
		return err
	}
	// Port 7300 receives the webhooks. The reply's value is the result isRepeated of CompleteAt.
	startServer(":7300", newCommandHandler(func(request *http.Request, token string) any {
		return buildReply(settled.CompleteAt(request.Context(), node, token, "paid"))
	}))
}
