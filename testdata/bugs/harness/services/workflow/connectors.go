package main

import (
	"context"
	"net/http"
	"net/url"

	ck "github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/admin"
	"github.com/gulmarfreight/callkernel/callkernelhttp"
)

// httpRoutes can be extended by a scenario.
var httpRoutes = []callkernelhttp.Route{callkernelhttp.ExposeMethod(Book, func(request Request) string { return request.Booking })}

// init adds a route that starts the admin API and the handler of package callkernelhttp.
func init() {
	handleRoute("/start-connectors", func(context.Context, url.Values, ck.CallID) (any, error) {
		handler, err := callkernelhttp.NewHandler(node, callkernelhttp.Options{AllowAnonymous: true}, httpRoutes...)
		if err != nil {
			return nil, err
		}
		http.Handle("/calls/", handler)
		http.Handle("/queries/", handler)
		_, err = admin.StartNode(node, admin.Options{AllowAnonymous: true})
		return true, err
	})
}
