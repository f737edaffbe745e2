package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/resource"
)

func TestOpeningWaitsForAClosedDatabaseAndShortensTheIdleTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		databases := NewOpenDatabases(resource.NewPool(resource.Kind{Name: "descriptors", ShareRatio: 1}, 16*databaseDescriptors))
		require.Equal(t, time.Hour, databases.SelectIdleTimeout(time.Hour))
		var held []DatabaseReservation
		for {
			reserved, err := databases.ReserveDescriptors(t.Context(), "shop")
			if err != nil {
				require.Equal(t, failure.Unavailable, failure.CodeOf(err))
				break
			}
			held = append(held, reserved)
		}
		opened := make(chan error, 1)
		go func() {
			_, err := databases.ReserveDescriptors(t.Context(), "shop")
			opened <- err
		}()
		synctest.Wait()
		require.Empty(t, opened)
		require.Equal(t, shortIdleTimeout, databases.SelectIdleTimeout(time.Hour))
		held[0].Release()
		require.NoError(t, <-opened)
	})
}
