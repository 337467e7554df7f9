package booking

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"

	"github.com/gulmarfreight/callkernel"
)

const maxRequestBytes = 4096

// NewHandler returns the customers' HTTP API. Every request can safely be repeated, at this node or any other.
func NewHandler(node *callkernel.Node) http.Handler {
	mux := http.NewServeMux()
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
	return mux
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
	callID, err := method.Submit(ctx, node, key, request, callkernel.WithRoutingKey(id))
	if err != nil {
		return Booking{}, err
	}
	return method.WaitAt(ctx, node, callID)
}

// callByID calls Get or Cancel. Each request has an idempotency key of its own, since it must see the current row.
func callByID(ctx context.Context, node *callkernel.Node, method *callkernel.Method[string, Booking], id string) (Booking, error) {
	if validateName("id", id) != nil {
		return Booking{}, ErrNotFound
	}
	return callOwner(ctx, node, method, id, rand.Text(), id)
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
	booking, err := callOwner(r.Context(), node, Create, request.ID, "create "+request.ID, request)
	if errors.Is(err, callkernel.ErrIdempotencyConflict) {
		return ErrConflict
	} else if err != nil {
		return err
	}
	// That call's response can be old.
	status, err := node.GetStatus(r.Context(), booking.CallID)
	if err != nil || status.State.IsFinal() || status.CancelRequested {
		return serveGet(node, w, r)
	}
	booking.Stage = status.Progress
	return json.NewEncoder(w).Encode(booking)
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
	booking, err := callByID(r.Context(), node, Cancel, r.PathValue("id"))
	if err != nil {
		return err
	}
	return json.NewEncoder(w).Encode(booking)
}

func serveGet(node *callkernel.Node, w http.ResponseWriter, r *http.Request) error {
	booking, err := callByID(r.Context(), node, Get, r.PathValue("id"))
	if err != nil {
		return err
	}
	return json.NewEncoder(w).Encode(booking)
}

func serveWatch(node *callkernel.Node, w http.ResponseWriter, r *http.Request) error {
	booking, err := callByID(r.Context(), node, Get, r.PathValue("id"))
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
			booking, err = callByID(ctx, node, Get, booking.Request.ID)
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
