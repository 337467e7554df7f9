package booking

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"

	"github.com/gulmarfreight/callkernel"
)

const maxRequestBytes = 4096

// NewHandler returns the customers' HTTP API. Every request can safely be repeated.
func NewHandler(k *callkernel.Kernel) http.Handler {
	mux := http.NewServeMux()
	addRoute := func(pattern string, serve func(*callkernel.Kernel, http.ResponseWriter, *http.Request) error) {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Type", "application/json")
			if err := serve(k, w, r); err != nil {
				http.Error(w, err.Error(), getStatusCode(err))
			}
		})
	}
	addRoute("PUT /bookings/{id}", serveCreate)
	addRoute("GET /bookings/{id}", serveGet)
	addRoute("GET /bookings/{id}/watch", serveWatch)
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

func serveCreate(k *callkernel.Kernel, w http.ResponseWriter, r *http.Request) error {
	var request Request
	decoder := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxRequestBytes))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&request); err != nil {
		return fmt.Errorf("%w: decode JSON body: %w", ErrInvalid, err)
	}
	request.ID = r.PathValue("id")
	if err := Create(r.Context(), k, request); err != nil {
		return err
	}
	return serveGet(k, w, r)
}

func serveCancel(k *callkernel.Kernel, w http.ResponseWriter, r *http.Request) error {
	if err := Cancel(r.Context(), k, r.PathValue("id")); err != nil {
		return err
	}
	return serveGet(k, w, r)
}

func serveGet(k *callkernel.Kernel, w http.ResponseWriter, r *http.Request) error {
	booking, err := Get(r.Context(), k, r.PathValue("id"))
	if err != nil {
		return err
	}
	return json.NewEncoder(w).Encode(booking)
}

func serveWatch(k *callkernel.Kernel, w http.ResponseWriter, r *http.Request) error {
	booking, err := Get(r.Context(), k, r.PathValue("id"))
	if err != nil {
		return err
	}
	if err := streamStatus(r.Context(), k, w, booking); err != nil {
		panic(http.ErrAbortHandler) // The header has been sent, so only a broken stream reports the error.
	}
	return nil
}

// streamStatus writes a line for the booking's status and for each change, until its call ends.
func streamStatus(ctx context.Context, k *callkernel.Kernel, w http.ResponseWriter, booking Booking) error {
	writeLine := func() error {
		return errors.Join(json.NewEncoder(w).Encode(booking.Status), http.NewResponseController(w).Flush())
	}
	if err := writeLine(); err != nil || booking.State.IsFinished() {
		return err
	}
	for _, err := range k.WatchStatus(ctx, booking.CallID) {
		previous := booking.Status
		if err == nil {
			booking, err = Get(ctx, k, booking.Request.ID)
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
