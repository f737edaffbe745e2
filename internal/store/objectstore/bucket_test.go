package objectstore_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/store/objectstore"
)

func TestObjectSettingsIncludeSuspendedVersioning(t *testing.T) {
	for _, test := range []struct {
		// An empty status is a denied request.
		server, versionID, status string
		isVersioned               bool
	}{
		{"AmazonS3", "", "", false}, {"AmazonS3", "null", "", true}, {"MinIO", "1", "", true},
		{"MinIO", "", "Suspended", true}, {"MinIO", "", "Enabled", false}, {"Other", "null", "", false},
	} {
		client := openMockStore(t, objectstore.Options{}, func(writer http.ResponseWriter, request *http.Request) {
			switch {
			case request.Method == http.MethodHead:
				writer.Header().Set("Server", test.server)
				writer.Header().Set("X-Amz-Version-Id", test.versionID)
				writer.Header().Set("X-Amz-Server-Side-Encryption", "aws:kms")
				writer.Header().Set("X-Amz-Server-Side-Encryption-Bucket-Key-Enabled", "true")
			case test.status == "":
				writeS3Error(writer, request, http.StatusForbidden, "AccessDenied")
			default:
				fmt.Fprintf(writer, "<VersioningConfiguration><Status>%s</Status></VersioningConfiguration>", test.status)
			}
		})
		settings, err := client.ReadObjectSettings(t.Context(), "key")
		require.NoError(t, err)
		require.Equal(t, objectstore.ObjectSettings{
			IsVersioned: test.isVersioned, UsesKMS: true, HasBucketKey: true, Server: test.server,
		}, settings, test)
	}
}
