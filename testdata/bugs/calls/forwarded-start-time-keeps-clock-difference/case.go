package main

import (
	"net/http"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

// init serves /submit on port 7201. It submits "charge" with a start time that is delay_ms after the present.
func init() {
	startServer(":7201", newCommandHandler(func(request *http.Request, c command) any {
		start := time.Now().Add(convertMilliseconds(c.DelayMs))
		id, err := methods["booking.charge"].Submit(request.Context(), node, c.Requests[0].Token, c.Requests[0], buildRoutingOption(c.Requests[0]), ck.WithStartTime(start))
		return buildReply(id.String(), err)
	}))
}
