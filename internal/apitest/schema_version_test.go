package apitest_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
)

func TestSchemaVersionIsStoredOnlyWithChange(t *testing.T) {
	t.Parallel()
	for statement, isChange := range map[string]bool{
		"PRAGMA user_version": false, "CREATE TABLE IF NOT EXISTS charges (amount INTEGER)": false,
		"PRAGMA user_version = 1": true, "INSERT INTO charges VALUES (1)": true, "ALTER TABLE charges ADD note": true,
	} {
		t.Run(statement, func(t *testing.T) {
			s := newNodeService(t, 1, callkernel.Service{})
			_, err := s.startNode(0).GetKernel(s.ctx)
			require.NoError(t, err)
			require.NoError(t, s.nodes[0].Shutdown(s.ctx))

			results := make(chan error, 1)
			s.configs[0].SchemaVersion, s.configs[0].Setup = 1, func(ctx context.Context, k *callkernel.Kernel) error {
				err := k.Migrate(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
					_, err := tx.ExecContext(ctx, statement)
					return err
				})
				select {
				case results <- err:
				default:
				}
				return errors.New("the next migration fails")
			}
			s.startNode(0)
			require.NoError(t, receiveValue(t, results))
			require.NoError(t, s.nodes[0].Shutdown(s.ctx))

			s.configs[0].SchemaVersion, s.configs[0].Setup = 0, setUpCharges
			node := s.startNode(0)
			s.waitUntil("the node runs or refuses the instance", func() bool {
				return len(node.ListKernels()) > 0 || strings.Contains(fmt.Sprint(node.GetStats()), "has schema version 1")
			})
			require.Equal(t, isChange, len(node.ListKernels()) == 0)
		})
	}
}
