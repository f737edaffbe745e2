package objectstore_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/store/objectstore"
)

func TestShortRangeIsDamageOnlyIfTheObjectIsShort(t *testing.T) {
	for objectSize, expectedError := range map[int]error{8: nil, 4: objectstore.ErrInvalidRange} {
		client := openMockStore(t, objectstore.Options{}, func(writer http.ResponseWriter, request *http.Request) {
			var offset int
			_, _ = fmt.Sscanf(request.Header.Get("Range"), "bytes=%d-", &offset)
			end := min(offset+3, objectSize)
			writer.Header().Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", offset, end-1, objectSize))
			writer.WriteHeader(http.StatusPartialContent)
			fmt.Fprint(writer, "abcdefgh"[offset:end])
		})
		buffer := make([]byte, 8)
		require.ErrorIs(t, client.ReadRange(t.Context(), "key", 0, buffer), expectedError)
		require.Equal(t, expectedError == nil, string(buffer) == "abcdefgh")
	}
}
