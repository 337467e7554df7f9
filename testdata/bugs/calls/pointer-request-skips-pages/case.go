package main

import (
	"context"
	"net/url"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkernelhttp"
	"github.com/gulmarfreight/callkernel/protocodec"
)

const pageRowCount = 10

const createBookings = `CREATE TABLE IF NOT EXISTS bookings (id INTEGER PRIMARY KEY);
	WITH RECURSIVE series(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM series WHERE id < 35) INSERT OR IGNORE INTO bookings SELECT id FROM series`

// The request is the id after which the page starts. With protocodec, a request type is always a pointer.
var listBookings = callkernel.NewQuery[*wrapperspb.Int64Value, *structpb.ListValue]("booking", "list", callkernel.WithCodec(protocodec.Codec{}))

func readPage(ctx context.Context, tx *callkernel.Tx, request *wrapperspb.Int64Value) (*structpb.ListValue, error) {
	rows, err := tx.QueryContext(ctx, "SELECT id FROM bookings WHERE id > ? ORDER BY id LIMIT ?", request.Value, pageRowCount)
	if err != nil {
		return nil, err
	}
	page := &structpb.ListValue{}
	_, err = scanRows(rows, func(row []any) error {
		page.Values = append(page.Values, structpb.NewNumberValue(float64(row[0].(int64))))
		return nil
	})
	return page, err
}

// declareService copies the request of each page in release 2, which is the control.
func declareService(release int) serviceDeclaration {
	// getNextPage has the statements of the function in docs/all-instances.md.
	getNextPage := func(request *wrapperspb.Int64Value, page *structpb.ListValue) (next *wrapperspb.Int64Value, hasMore bool) {
		if release == 2 {
			request = proto.CloneOf(request)
		}
		if len(page.Values) > 0 {
			request.Value = int64(page.Values[len(page.Values)-1].GetNumberValue())
		}
		return request, len(page.Values) == pageRowCount
	}
	countBookings := func(ctx context.Context, _ url.Values) (any, error) {
		rowCount := 0
		for page, err := range listBookings.RunOnAllAt(ctx, node, &wrapperspb.Int64Value{}, getNextPage) {
			if err != nil {
				return nil, err
			}
			rowCount += len(page.Response.Values)
		}
		return rowCount, nil
	}
	return serviceDeclaration{
		migrateTables:    func(ctx context.Context, k *callkernel.Kernel) error { return migrateSchema(ctx, k, createBookings) },
		registerHandlers: func(k *callkernel.Kernel) { listBookings.Handle(k, readPage) },
		routes:           []callkernelhttp.Route{callkernelhttp.ExposeQueryOnAll(listBookings, getNextPage)},
		operations:       map[string]operation{"count_bookings": countBookings},
	}
}
