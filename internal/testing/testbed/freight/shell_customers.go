package freight

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"

	"github.com/gulmarfreight/callkernel/examples/freight/booking"
	"github.com/gulmarfreight/callkernel/examples/freight/client"
)

// shellPeriod makes every so many customers use the shell client. It shares no factor with the other periods.
const shellPeriod = 101

var errConditionNotMet = errors.New("the booking has not reached the awaited status")

// runShellClient is sendRequest through freight.sh, which polls with a query in place of a watch.
func (c *customer) runShellClient(ctx context.Context, method, suffix string, condition func() bool) error {
	var body any = c.Request.ID
	action := "get"
	switch {
	case suffix == decisionSuffix:
		action, body = "decide", c.Decision
	case method == http.MethodPut:
		action, body = "book", c.Request
	case method == http.MethodDelete:
		action = "cancel"
	}
	encoded, err := json.Marshal(body)
	if err != nil {
		return err
	}
	first := c.requestCount % len(c.apiAddresses)
	output, err := client.NewCommand(ctx, slices.Concat(c.apiAddresses[first:], c.apiAddresses[:first]), action, string(encoded)).Output()
	if err != nil {
		return err
	}
	var call struct{ Response *booking.Status }
	if action == "get" {
		err = json.Unmarshal(output, &call.Response)
	} else {
		err = json.Unmarshal(output, &call)
	}
	if err != nil || call.Response == nil {
		return errors.Join(err, errConditionNotMet)
	}
	if c.status = *call.Response; !condition() {
		return errConditionNotMet
	}
	return nil
}
