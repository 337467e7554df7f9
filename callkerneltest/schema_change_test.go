package callkerneltest_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkerneltest"
)

type (
	originalPrice struct {
		Cents int `json:"cents,omitempty"`
	}
	renamedPrice struct {
		Cents int `json:"amount_cents,omitempty"`
	}
	declaredPrice struct {
		Cents int `json:"amount_cents,omitempty" callkernel:"formerly=cents"`
	}
	anyPrice interface {
		originalPrice | renamedPrice | declaredPrice
	}
)

func runScript(script string) callkernel.TxFunc {
	return func(ctx context.Context, tx *callkernel.Tx) error {
		_, err := tx.ExecContext(ctx, script)
		return err
	}
}

func queryText(t testing.TB, instance *callkerneltest.Instance, query string) (text string) {
	t.Helper()
	require.NoError(t, instance.RunClient(func(ctx context.Context, k *callkernel.Kernel) error {
		return k.View(ctx, func(ctx context.Context, tx *callkernel.Tx) error { return tx.QueryRowContext(ctx, query).Scan(&text) })
	}))
	return text
}

// newPriceRelease returns a release that passes a price through a request, a step, a child's response and a
// timer. Each is stored for a day before it is read.
func newPriceRelease[Request, Step, Response, Timer anyPrice]() callkerneltest.KernelFunc {
	const day = 24 * time.Hour
	quote, expiry := callkernel.NewMethod[int, Response]("shop", "quote"), callkernel.NewTimer[Timer]("expiry")
	insertPrices := func(ctx context.Context, tx *callkernel.Tx, prices ...originalPrice) (err error) {
		for index := 0; index < len(prices) && err == nil; index++ {
			_, err = tx.ExecContext(ctx, "INSERT INTO prices VALUES (?)", prices[index].Cents)
		}
		return err
	}
	order := func(ctx context.Context, run *callkernel.Run, request Request) (callkernel.CommitFunc[int], error) {
		step, err := callkernel.Do(ctx, run, "look up", func(context.Context) (Step, error) { return Step(originalPrice{1500}), nil })
		if err != nil {
			return nil, err
		}
		response, err := quote.RunChild(ctx, run, "quote", 1500)
		if err != nil {
			return nil, err
		}
		return func(ctx context.Context, tx *callkernel.Tx) (int, error) {
			return 0, insertPrices(ctx, tx, originalPrice(request), originalPrice(step), originalPrice(response))
		}, run.Sleep(ctx, "hold", day)
	}
	return func(ctx context.Context, k *callkernel.Kernel) error {
		callkernel.NewMethod[Request, int]("shop", "order").Handle(k, order)
		quote.HandleTx(k, func(ctx context.Context, tx *callkernel.Tx, cents int) (Response, error) {
			_, err := expiry.Set(ctx, tx, day, Timer(originalPrice{cents}))
			return Response(originalPrice{cents}), err
		})
		expiry.OnFire(k, func(ctx context.Context, tx *callkernel.Tx, _ callkernel.TimerID, price Timer) error {
			return insertPrices(ctx, tx, originalPrice(price))
		})
		return k.Migrate(ctx, runScript("CREATE TABLE IF NOT EXISTS prices (cents INTEGER)"))
	}
}

func TestRenamedFieldWaitsForItsDeclaration(t *testing.T) {
	const selectPrices = "SELECT ifnull(group_concat(cents), '') FROM prices"
	for name, test := range map[string]struct {
		release        callkerneltest.KernelFunc
		expectedPrices string
	}{
		"request":  {newPriceRelease[renamedPrice, originalPrice, originalPrice, originalPrice](), "1500"},
		"step":     {newPriceRelease[originalPrice, renamedPrice, originalPrice, originalPrice](), "1500"},
		"response": {newPriceRelease[originalPrice, originalPrice, renamedPrice, originalPrice](), "1500"},
		"timer":    {newPriceRelease[originalPrice, originalPrice, originalPrice, renamedPrice](), "1500,1500,1500"},
	} {
		t.Run(name, func(t *testing.T) {
			callkerneltest.Run(t, callkerneltest.Options{Seeds: 5}, func(t testing.TB, sim *callkerneltest.Simulation) {
				shop := sim.AddInstance("shop-1", "shop", newPriceRelease[originalPrice, originalPrice, originalPrice, originalPrice]())
				sim.Start()
				require.NoError(t, shop.RunClient(func(ctx context.Context, k *callkernel.Kernel) error {
					return k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
						order := callkernel.NewMethod[originalPrice, int]("shop", "order")
						_, err := order.Call(ctx, tx, originalPrice{1500}, callkernel.WithIdempotencyKey("order"))
						return err
					})
				}))
				sim.Sleep(12 * time.Hour)
				shop.Deploy(test.release)
				sim.Sleep(24 * time.Hour)
				require.Equal(t, test.expectedPrices, queryText(t, shop, selectPrices))
				shop.Deploy(newPriceRelease[declaredPrice, declaredPrice, declaredPrice, declaredPrice]())
				sim.WaitUntilIdle()
				require.Equal(t, "1500,1500,1500,1500", queryText(t, shop, selectPrices))
			})
		})
	}
}

func TestMigrationsKeepRowsUnderFaults(t *testing.T) {
	const (
		migrationCount = 20
		schema         = `
			CREATE TABLE IF NOT EXISTS shipments (id INTEGER PRIMARY KEY, version INTEGER);
			CREATE TABLE IF NOT EXISTS parcels (id INTEGER PRIMARY KEY, shipment INTEGER REFERENCES shipments ON DELETE CASCADE);
			INSERT OR IGNORE INTO shipments VALUES (1, 0)`
		rebuild = `
			CREATE TABLE new_shipments (id INTEGER PRIMARY KEY, version INTEGER NOT NULL);
			INSERT INTO new_shipments SELECT id, version + 1 FROM shipments;
			DROP TABLE shipments;
			ALTER TABLE new_shipments RENAME TO shipments`
	)
	addParcel := callkernel.NewMethod[int, bool]("shipping", "add")
	callkerneltest.Run(t, callkerneltest.Options{Seeds: 50}, func(t testing.TB, sim *callkerneltest.Simulation) {
		shipping := sim.AddInstance("shipping-1", "shipping", func(ctx context.Context, k *callkernel.Kernel) error {
			// The handler shares transactions with migrations. Its second row violates the foreign key, and must be refused.
			addParcel.HandleTx(k, func(ctx context.Context, tx *callkernel.Tx, _ int) (bool, error) {
				err := runScript("INSERT INTO parcels (shipment) VALUES (1)")(ctx, tx)
				return runScript("INSERT INTO parcels (shipment) VALUES (2)")(ctx, tx) == nil, err
			})
			return k.Migrate(ctx, runScript(schema))
		})
		sim.Start()
		for version := range migrationCount {
			require.NoError(t, shipping.RunClient(func(ctx context.Context, k *callkernel.Kernel) error {
				return k.Migrate(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
					var current int
					if err := tx.QueryRowContext(ctx, "SELECT version FROM shipments").Scan(&current); err != nil || current > version {
						return err
					}
					if _, err := addParcel.Call(ctx, tx, version); err != nil {
						return err
					}
					return runScript(rebuild)(ctx, tx)
				})
			}))
			sim.Sleep(time.Duration(sim.Random().IntN(2)) * 100 * time.Millisecond)
		}
		sim.WaitUntilIdle()
		require.Equal(t, "20 20", queryText(t, shipping, "SELECT (SELECT count(*) FROM parcels) || ' ' || version FROM shipments"))
	})
}
