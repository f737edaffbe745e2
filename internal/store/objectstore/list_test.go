package objectstore_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/store/objectstore"
)

func TestListOmitsDirectoryMetadata(t *testing.T) {
	const expectedKey = "names/Thumbs.db/index.0"
	client := openMockStore(t, objectstore.Options{}, func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(writer, "<ListBucketResult>")
		for _, key := range []string{"a/", "a/.DS_Store", "a/._index.0", "a/Thumbs.db", "a_$folder$", expectedKey} {
			fmt.Fprintf(writer, "<Contents><Key>%s</Key></Contents>", key)
		}
		fmt.Fprint(writer, "</ListBucketResult>")
	})
	var keys []string
	for object, err := range client.List(t.Context(), "", "") {
		require.NoError(t, err)
		keys = append(keys, object.Key)
	}
	require.Equal(t, []string{expectedKey}, keys)
}
