package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/url"
	"os"
	"slices"

	"gorm.io/driver/sqlite"
	"gorm.io/gorm"
	"gorm.io/gorm/logger"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkernelhttp"
)

const palletCount = 5

// Shipment has a natural primary key, and Pallet has a generated one.
type Shipment struct {
	ID      string
	Pallets []Pallet
}

type Pallet struct {
	ID         uint
	ShipmentID string `gorm:"index"`
	// Label is the ID of the shipment with which the pallet was created.
	Label string
}

const createRejectedTable = `CREATE TABLE IF NOT EXISTS rejected (id);
	CREATE TRIGGER IF NOT EXISTS reject_row BEFORE INSERT ON rejected BEGIN SELECT RAISE(%s, 'rejected'); END`

const countGeneratedRows = "WITH RECURSIVE series(value) AS (SELECT 1 UNION ALL SELECT value + 1 FROM series WHERE value < ?) SELECT count(*) FROM series"

var book = callkernel.NewMethod[string, string]("booking", "book")

func newShipment(id string) Shipment {
	return Shipment{ID: id, Pallets: slices.Repeat([]Pallet{{Label: id}}, palletCount)}
}

func getKernel() (*callkernel.Kernel, error) {
	for _, k := range node.ListKernels() {
		return k, nil
	}
	return nil, callkernel.ErrMoved
}

// declareService uses RAISE(ROLLBACK) in release 1, and RAISE(ABORT) in release 2, which is the control.
func declareService(release int) serviceDeclaration {
	orm, err := gorm.Open(sqlite.Dialector{Conn: callkernel.OpenDB()}, &gorm.Config{Logger: logger.Discard})
	if err != nil {
		panic(err)
	}
	runUpdate := func(ctx context.Context, function callkernel.TxFunc) error {
		k, err := getKernel()
		if err != nil {
			return err
		}
		return k.Update(ctx, function)
	}
	return serviceDeclaration{
		migrateTables: func(ctx context.Context, k *callkernel.Kernel) error {
			return k.Migrate(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
				if _, err := tx.ExecContext(ctx, fmt.Sprintf(createRejectedTable, []string{"ROLLBACK", "ABORT"}[release-1])); err != nil {
					return err
				}
				return orm.WithContext(ctx).AutoMigrate(&Shipment{}, &Pallet{})
			})
		},
		routes: []callkernelhttp.Route{callkernelhttp.ExposeMethod(book, nil)},
		registerHandlers: func(k *callkernel.Kernel) {
			book.HandleTx(k, func(ctx context.Context, _ *callkernel.Tx, id string) (string, error) {
				shipment := newShipment(id)
				return id, orm.WithContext(ctx).Create(&shipment).Error
			})
		},
		operations: map[string]operation{
			// As in docs/sql-libraries.md, the transaction function builds shipment, unless OUTER_MODEL is set.
			"create": func(ctx context.Context, parameters url.Values) (any, error) {
				shipment := newShipment(parameters.Get("id"))
				return nil, runUpdate(ctx, func(ctx context.Context, _ *callkernel.Tx) error {
					if os.Getenv("OUTER_MODEL") == "" {
						shipment = newShipment(parameters.Get("id"))
					}
					return orm.WithContext(ctx).Create(&shipment).Error
				})
			},
			// The duration of this function varies between its runs, as on a loaded host.
			"count_rows": func(ctx context.Context, _ url.Values) (any, error) {
				return nil, runUpdate(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
					return tx.QueryRowContext(ctx, countGeneratedRows, []int{1, 30_000}[rand.IntN(2)]).Scan(new(int))
				})
			},
			"reject": func(ctx context.Context, _ url.Values) (any, error) {
				return nil, runUpdate(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
					_, err := tx.ExecContext(ctx, "INSERT INTO rejected VALUES (1)")
					return err
				})
			},
			"list_wrong_pallets": func(ctx context.Context, _ url.Values) (any, error) {
				k, err := getKernel()
				if err != nil {
					return nil, err
				}
				pallets := []Pallet{}
				err = k.View(ctx, func(ctx context.Context, _ *callkernel.Tx) error {
					return orm.WithContext(ctx).Where("shipment_id <> label").Limit(3).Find(&pallets).Error
				})
				return pallets, err
			},
		},
	}
}
