package sqllibraries

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"gorm.io/driver/sqlite"
	"gorm.io/gorm"
	"gorm.io/gorm/logger"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func openSharedORM(t *testing.T, config gorm.Config) *gorm.DB {
	pool := callkernel.OpenDB()
	t.Cleanup(func() { assert.NoError(t, pool.Close()) })
	config.Logger = logger.Discard
	orm, err := gorm.Open(sqlite.Dialector{Conn: pool}, &config)
	require.NoError(t, err)
	return orm
}

func TestGORMTranslatesErrors(t *testing.T) {
	type Plate struct {
		ID     uint
		Number string `gorm:"uniqueIndex"`
	}
	ctx, node := startNode(t)
	orm := openORM(ctx, t, node)
	orm.TranslateError = true
	node.Update(func(ctx context.Context, tx *callkernel.Tx) error {
		session := bindORM(ctx, orm, tx)
		err := errors.Join(session.AutoMigrate(&Plate{}), session.Create(&Plate{ID: 1, Number: "AB-1"}).Error)
		assert.ErrorIs(t, session.Create(&Plate{Number: "AB-1"}).Error, gorm.ErrDuplicatedKey)
		assert.ErrorIs(t, session.Create(&Plate{ID: 1}).Error, gorm.ErrDuplicatedKey)
		assert.ErrorIs(t, session.Exec("INSERT INTO pallets (shipment_id) VALUES (7)").Error, gorm.ErrForeignKeyViolated)
		return err
	})
}

func TestGORMPreparedStatementsServeEveryTransaction(t *testing.T) {
	for name, orm := range map[string]*gorm.DB{
		"Config":  openSharedORM(t, gorm.Config{PrepareStmt: true}),
		"Session": openSharedORM(t, gorm.Config{}).Session(&gorm.Session{PrepareStmt: true}),
	} {
		t.Run(name, func(t *testing.T) {
			// Each instance has another number of rows, so that a statement in the wrong transaction gives a wrong count.
			var nodes []*kerneltest.Node
			for index := range 2 {
				ctx, node := startNode(t)
				require.NoError(t, node.Kernel.Migrate(ctx, func(ctx context.Context, _ *callkernel.Tx) error {
					return orm.WithContext(ctx).AutoMigrate(&Shipment{}, &Pallet{})
				}))
				for range index + 2 {
					node.Update(func(ctx context.Context, tx *callkernel.Tx) error { return bookShipment(ctx, orm, tx) })
					node.Restart()
				}
				nodes = append(nodes, node)
			}
			var views sync.WaitGroup
			for index := range 16 {
				views.Go(func() {
					assert.NoError(t, nodes[index%2].Kernel.View(t.Context(), func(ctx context.Context, _ *callkernel.Tx) error {
						var count int64
						err := orm.WithContext(ctx).Model(&Shipment{}).Count(&count).Error
						assert.EqualValues(t, index%2+2, count)
						return err
					}))
				})
			}
			views.Wait()
			require.ErrorIs(t, orm.Create(&Shipment{}).Error, callkernel.ErrStatementDenied)
		})
	}
}

// bookShipment adds one row, and rolls back another with its call.
func bookShipment(ctx context.Context, orm *gorm.DB, tx *callkernel.Tx) error {
	return orm.WithContext(ctx).Transaction(func(db *gorm.DB) error {
		var id callkernel.CallID
		declineErr := db.Transaction(func(db *gorm.DB) (err error) {
			id, err = notify.Call(ctx, tx, "declined")
			return errors.Join(err, db.Create(&Shipment{}).Error, errDeclined)
		})
		if _, err := tx.GetStatus(ctx, id); declineErr.Error() != errDeclined.Error() || err == nil {
			return fmt.Errorf("the nested transaction returned %w, or its call was kept", declineErr)
		}
		return errors.Join(db.Create(&Shipment{}).Error, db.Model(&Shipment{}).Count(new(int64)).Error)
	})
}
