package sqllibraries

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"gorm.io/driver/sqlite"
	"gorm.io/gorm"
	"gorm.io/gorm/logger"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

type Shipment struct {
	ID        uint
	Customer  string
	CreatedAt time.Time
	Pallets   []Pallet `gorm:"constraint:OnDelete:CASCADE"`
}

type Pallet struct {
	ID, ShipmentID uint
	Weight         int
}

var errDeclined = errors.New("declined")

// bindORM returns a session of orm that runs in tx. Without prepared statements, Tx.DB serves as well as OpenDB.
func bindORM(ctx context.Context, orm *gorm.DB, tx *callkernel.Tx) *gorm.DB {
	session := orm.WithContext(ctx)
	session.ConnPool = tx.DB()
	session.Statement.ConnPool = session.ConnPool
	return session
}

func openORM(ctx context.Context, tb testing.TB, node *kerneltest.Node) (orm *gorm.DB) {
	require.NoError(tb, node.Kernel.Migrate(ctx, func(ctx context.Context, tx *callkernel.Tx) (err error) {
		if orm, err = gorm.Open(sqlite.Dialector{Conn: tx.DB()}, &gorm.Config{Logger: logger.Discard}); err != nil {
			return err
		}
		return orm.WithContext(ctx).AutoMigrate(&Shipment{}, &Pallet{})
	}))
	return orm
}

func newShipments(count int) []Shipment {
	shipments := make([]Shipment, count)
	for index := range shipments {
		shipments[index] = Shipment{Customer: fmt.Sprint("customer-", index), Pallets: []Pallet{{Weight: index}}}
	}
	return shipments
}

func TestGORMTransactionsCoverRowsAndCalls(t *testing.T) {
	ctx, node := startNode(t)
	orm := openORM(ctx, t, node)
	ids := map[string]callkernel.CallID{}
	node.Update(func(ctx context.Context, tx *callkernel.Tx) error {
		book := func(customer string, outcome error) func(*gorm.DB) error {
			return func(db *gorm.DB) (err error) {
				ids[customer], err = notify.Call(ctx, tx, customer)
				return errors.Join(err, db.Create(&Shipment{Customer: customer}).Error, outcome)
			}
		}
		session := bindORM(ctx, orm, tx)
		if err := session.Transaction(book("outer-declined", errDeclined)); !errors.Is(err, errDeclined) {
			return fmt.Errorf("the declined transaction returned %w", err)
		}
		return session.Transaction(func(db *gorm.DB) error {
			if err := db.Transaction(book("inner-declined", errDeclined)); !errors.Is(err, errDeclined) {
				return fmt.Errorf("the declined nested transaction returned %w", err)
			}
			return db.Transaction(book("booked", nil))
		})
	})
	requireDone(ctx, t, node, ids["booked"])
	for _, customer := range []string{"outer-declined", "inner-declined"} {
		_, err := node.Kernel.GetStatus(ctx, ids[customer])
		require.ErrorIs(t, err, callkernel.ErrUnknownCall)
	}
	var shipments []Shipment
	require.NoError(t, node.Kernel.View(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		return bindORM(ctx, orm, tx).Find(&shipments).Error
	}))
	require.Len(t, shipments, 1)
	require.Equal(t, "booked", shipments[0].Customer)
	require.WithinDuration(t, time.Now(), shipments[0].CreatedAt, time.Hour)
}

func TestGORMBatchesCommitOnlyWithTheirFunction(t *testing.T) {
	ctx, node := startNode(t)
	orm := openORM(ctx, t, node)
	for _, outcome := range []error{errDeclined, nil} {
		require.ErrorIs(t, node.Kernel.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
			return errors.Join(bindORM(ctx, orm, tx).CreateInBatches(newShipments(1000), 300).Error, outcome)
		}), outcome)
	}
	totalWeight := 0
	require.NoError(t, node.Kernel.View(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		var batch []Shipment
		return bindORM(ctx, orm, tx).Preload("Pallets").FindInBatches(&batch, 128, func(*gorm.DB, int) error {
			for _, shipment := range batch {
				totalWeight += shipment.Pallets[0].Weight
			}
			return nil
		}).Error
	}))
	require.Equal(t, 999*1000/2, totalWeight)
}

// requiredShipment makes AutoMigrate rebuild the table shipments.
type requiredShipment struct {
	ID       uint
	Customer string `gorm:"not null;default:unknown"`
	Carrier  string
}

func (requiredShipment) TableName() string { return "shipments" }

func TestGORMAutoMigrateKeepsChildRows(t *testing.T) {
	ctx, node := startNode(t)
	orm := openORM(ctx, t, node)
	node.Update(func(ctx context.Context, tx *callkernel.Tx) error {
		return bindORM(ctx, orm, tx).Create(newShipments(3)).Error
	})
	migrate := func(ctx context.Context, tx *callkernel.Tx) error {
		return bindORM(ctx, orm, tx).AutoMigrate(&requiredShipment{})
	}
	require.ErrorIs(t, node.Kernel.Update(ctx, migrate), callkernel.ErrStatementDenied)
	require.NoError(t, node.Kernel.Migrate(ctx, migrate))
	require.Equal(t, 1, node.QueryInt(`SELECT "notnull" FROM pragma_table_info('shipments') WHERE name = 'customer'`))
	require.Equal(t, 3, node.QueryInt("SELECT count(*) FROM pallets JOIN shipments ON shipments.id = shipment_id WHERE carrier IS NULL"))
}

// BenchmarkInsert inserts rows through each interface, as one Update per iteration.
func BenchmarkInsert(b *testing.B) {
	ctx, node := startNode(b)
	orm := openORM(ctx, b, node)
	const statement = "INSERT INTO shipments (customer) VALUES (?)"
	for _, rowCount := range []int{1, 10_000} {
		measure := func(name string, bind func(context.Context, *callkernel.Tx) (insert func() error)) {
			b.Run(fmt.Sprintf("%s/rows=%d", name, rowCount), func(b *testing.B) {
				for b.Loop() {
					node.Update(func(ctx context.Context, tx *callkernel.Tx) (err error) {
						insert := bind(ctx, tx)
						for index := 0; index < rowCount && err == nil; index++ {
							err = insert()
						}
						return err
					})
				}
			})
		}
		measure("Tx", func(ctx context.Context, tx *callkernel.Tx) func() error {
			return func() error { _, err := tx.ExecContext(ctx, statement, "a"); return err }
		})
		measure("DB", func(ctx context.Context, tx *callkernel.Tx) func() error {
			pool := tx.DB()
			return func() error { _, err := pool.ExecContext(ctx, statement, "a"); return err }
		})
		measure("GORM", func(ctx context.Context, tx *callkernel.Tx) func() error {
			session := bindORM(ctx, orm, tx)
			return func() error { return session.Create(&Shipment{Customer: "a"}).Error }
		})
	}
}
