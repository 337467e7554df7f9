package main

import (
	"cmp"
	"context"
	"database/sql"
	"errors"
	"net/url"

	"gorm.io/driver/sqlite"
	"gorm.io/gorm"

	"github.com/gulmarfreight/callkernel"
)

var (
	charge      = callkernel.NewMethod[string, string]("booking", "charge")
	errDeclined = errors.New("declined")
)

func declareService(int) serviceDeclaration {
	orm, err := gorm.Open(sqlite.Dialector{Conn: callkernel.OpenDB()})
	if err != nil {
		panic(err)
	}
	return serviceDeclaration{
		registerHandlers: func(k *callkernel.Kernel) {
			charge.HandleTx(k, func(ctx context.Context, tx *callkernel.Tx, key string) (string, error) {
				return key, insertEffect(ctx, tx, key)
			})
		},
		operations: map[string]operation{
			"decline_charge": func(ctx context.Context, parameters url.Values) (any, error) {
				k, options := node.ListKernels()[0], &sql.TxOptions{ReadOnly: parameters.Get("is_read_only") == "True"}
				var id callkernel.CallID
				if err := k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
					err := orm.WithContext(ctx).Transaction(func(*gorm.DB) (err error) {
						id, err = charge.Call(ctx, tx, "order-1")
						return cmp.Or(err, errDeclined)
					}, options)
					if errors.Is(err, errDeclined) {
						return nil
					}
					return err
				}); err != nil {
					return nil, err
				}
				return charge.Wait(ctx, k, id)
			},
		},
	}
}
