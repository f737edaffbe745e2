package objectstore_test

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/store/objectstore"
)

func TestCachedDateIsNotAClockReading(t *testing.T) {
	for age, expected := range map[string]bool{"": true, "0": true, "30": false} {
		var hasReading atomic.Bool
		options := objectstore.Options{OnServerTime: func(_, _, _ time.Time) { hasReading.Store(true) }}
		client := openMockStore(t, options, func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Age", age)
		})
		_, err := client.Get(t.Context(), "key")
		require.NoError(t, err)
		require.Equal(t, expected, hasReading.Load(), age)
	}
}
