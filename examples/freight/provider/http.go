package provider

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
)

// NewHandler serves ledger over HTTP.
func NewHandler(ledger Ledger) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("PUT /charges/{key}", func(w http.ResponseWriter, r *http.Request) {
		var payment Payment
		if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, 1<<16)).Decode(&payment); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		writeStatus(w, ledger.Charge(r.Context(), r.PathValue("key"), payment))
	})
	mux.HandleFunc("DELETE /charges/{key}", func(w http.ResponseWriter, r *http.Request) {
		writeStatus(w, ledger.Refund(r.Context(), r.PathValue("key")))
	})
	mux.HandleFunc("GET /charges", func(w http.ResponseWriter, r *http.Request) {
		var charges string
		writeStatus(w, ledger.QueryRow(`
			SELECT json_group_array(json_object('key', key, 'cents', cents, 'is_refunded', json(iif(is_refunded, 'true', 'false'))))
			FROM charges WHERE booking = ?`, r.FormValue("booking")).Scan(&charges))
		fmt.Fprintln(w, charges)
	})
	return mux
}

func writeStatus(w http.ResponseWriter, err error) {
	if errors.Is(err, ErrDeclined) {
		w.WriteHeader(http.StatusPaymentRequired)
	} else if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
	}
}

type client struct {
	address, userAgent string
	http               http.Client
}

// NewClient returns the API of the provider that listens on address. userAgent names the sender in each request.
func NewClient(address, userAgent string) API {
	return &client{address: address, userAgent: userAgent, http: http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 128}}}
}

func (c *client) Charge(ctx context.Context, key string, payment Payment) error {
	body, err := json.Marshal(payment)
	if err != nil {
		return err
	}
	return c.sendRequest(ctx, http.MethodPut, key, body)
}

func (c *client) Refund(ctx context.Context, key string) error {
	return c.sendRequest(ctx, http.MethodDelete, key, nil)
}

func (c *client) sendRequest(ctx context.Context, method, key string, body []byte) error {
	request, err := http.NewRequestWithContext(ctx, method, "http://"+c.address+"/charges/"+url.PathEscape(key), bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("User-Agent", c.userAgent)
	response, err := c.http.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	switch response.StatusCode {
	case http.StatusOK:
		return nil
	case http.StatusPaymentRequired:
		return ErrDeclined
	}
	return fmt.Errorf("%s %s returned status %s", method, request.URL, response.Status)
}
