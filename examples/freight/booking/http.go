package booking

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkernelhttp"
)

const (
	maxRequestBytes     = 4096
	outcomePollInterval = 50 * time.Millisecond
)

// NewHandler returns the customers' HTTP API. Every request can safely be repeated, at this node or any other.
//
// It has two forms: routes under /bookings/ that are written by hand, and the generic ones of package callkernelhttp.
func NewHandler(node *callkernel.Node) (http.Handler, error) {
	getID := func(id string) string { return id }
	generic, err := callkernelhttp.NewHandler(node, callkernelhttp.Options{AllowAnonymous: true}, // The example has no accounts.
		callkernelhttp.ExposeMethod(Create, func(request Request) string { return request.ID }),
		callkernelhttp.ExposeMethod(Decide, func(decision Decision) string { return decision.Booking }),
		callkernelhttp.ExposeMethod(Cancel, getID),
		callkernelhttp.ExposeQuery(Get, getID))
	if err != nil {
		return nil, err
	}
	mux := http.NewServeMux()
	mux.Handle("/calls/", generic)
	mux.Handle("/queries/", generic)
	addRoute := func(pattern string, serve func(*callkernel.Node, http.ResponseWriter, *http.Request) error) {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Type", "application/json")
			if err := serve(node, w, r); err != nil {
				http.Error(w, err.Error(), getStatusCode(err))
			}
		})
	}
	addRoute("PUT /bookings/{id}", serveCreate)
	addRoute("GET /bookings/{id}", serveGet)
	addRoute("GET /bookings/{id}/watch", serveWatch)
	addRoute("PUT /bookings/{id}/decision", serveDecide)
	addRoute("DELETE /bookings/{id}", serveCancel)
	return mux, nil
}

func getStatusCode(err error) int {
	switch {
	case errors.Is(err, ErrInvalid):
		return http.StatusBadRequest
	case errors.Is(err, ErrNotFound):
		return http.StatusNotFound
	case errors.Is(err, ErrConflict):
		return http.StatusConflict
	}
	return http.StatusServiceUnavailable
}

// callOwner makes a call to the instance that has the booking id, and waits for it through any failover.
func callOwner[Req any](
	ctx context.Context, node *callkernel.Node, method *callkernel.Method[Req, Booking], id, key string, request Req,
) (Booking, error) {
	if validateName("id", id) != nil {
		return Booking{}, ErrNotFound
	}
	return method.SubmitAndWait(ctx, node, key, request, callkernel.WithRoutingKey(id), callkernel.WithLabel("booking", id))
}

func queryOwner(ctx context.Context, node *callkernel.Node, id string) (Booking, error) {
	if validateName("id", id) != nil {
		return Booking{}, ErrNotFound
	}
	return Get.RunAt(ctx, node, id, id)
}

func decodeBody(w http.ResponseWriter, r *http.Request, target any) error {
	decoder := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxRequestBytes))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(target); err != nil {
		return fmt.Errorf("%w: decode JSON body: %w", ErrInvalid, err)
	}
	return nil
}

func serveCreate(node *callkernel.Node, w http.ResponseWriter, r *http.Request) error {
	var request Request
	if err := decodeBody(w, r, &request); err != nil {
		return err
	}
	request.ID = r.PathValue("id")
	if err := request.validate(); err != nil {
		return err
	}
	// A request that is sent again, to any node, finds the first call by this key.
	_, err := callOwner(r.Context(), node, Create, request.ID, "create "+request.ID, request)
	if errors.Is(err, callkernel.ErrIdempotencyConflict) {
		return ErrConflict
	} else if err != nil {
		return err
	}
	return serveGet(node, w, r) // That call's response can be old.
}

func serveDecide(node *callkernel.Node, w http.ResponseWriter, r *http.Request) error {
	var decision Decision
	if err := decodeBody(w, r, &decision); err != nil {
		return err
	}
	decision.Booking = r.PathValue("id")
	if err := errors.Join(validateName("id", decision.Booking), validateName("officer", decision.Officer)); err != nil {
		return err
	}
	booking, err := callOwner(r.Context(), node, Decide, decision.Booking, rand.Text(), decision)
	if err != nil {
		return err
	}
	return json.NewEncoder(w).Encode(booking)
}

func serveCancel(node *callkernel.Node, w http.ResponseWriter, r *http.Request) error {
	id := r.PathValue("id")
	booking, err := callOwner(r.Context(), node, Cancel, id, rand.Text(), id)
	if err != nil {
		return err
	}
	return json.NewEncoder(w).Encode(booking)
}

func serveGet(node *callkernel.Node, w http.ResponseWriter, r *http.Request) error {
	booking, err := queryOwner(r.Context(), node, r.PathValue("id"))
	if err != nil {
		return err
	}
	return json.NewEncoder(w).Encode(booking)
}

func serveWatch(node *callkernel.Node, w http.ResponseWriter, r *http.Request) error {
	booking, err := queryOwner(r.Context(), node, r.PathValue("id"))
	if err != nil {
		return err
	}
	if err := streamStatus(r.Context(), node, w, booking); err != nil {
		panic(http.ErrAbortHandler) // The header has been sent, so only a broken stream reports the error.
	}
	return nil
}

// streamStatus writes a line for the booking's status and for each change, until its call ends.
func streamStatus(ctx context.Context, node *callkernel.Node, w http.ResponseWriter, booking Booking) error {
	writeLine := func() error {
		return errors.Join(json.NewEncoder(w).Encode(booking.Status), http.NewResponseController(w).Flush())
	}
	if err := writeLine(); err != nil || booking.State.IsFinished() {
		return err
	}
	for status, err := range node.WatchStatus(ctx, booking.CallID) {
		previous := booking.Status
		switch {
		case err != nil:
		case status.State.IsFinal():
			booking, err = waitForOutcome(ctx, node, booking.Request.ID, status.CallID)
		case status.CancelRequested:
			booking.Status = Status{State: StateCancelling}
		default:
			booking.Stage = status.Progress
		}
		if err == nil && booking.Status != previous {
			err = writeLine()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// waitForOutcome returns the booking once it has the outcome of the finished call callID, or has been re-driven. The OnResult hook
// usually commits with the call's final state, but later if it has failed or the process has crashed repeatedly.
func waitForOutcome(ctx context.Context, node *callkernel.Node, id string, callID callkernel.CallID) (Booking, error) {
	for {
		booking, err := queryOwner(ctx, node, id)
		if err != nil || booking.State.IsFinished() || booking.CallID != callID {
			return booking, err
		}
		select {
		case <-ctx.Done():
			return booking, ctx.Err()
		case <-time.After(outcomePollInterval):
		}
	}
}
