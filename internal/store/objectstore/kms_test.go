package objectstore_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

func TestKMSFailureIsDamageOnlyIfTheKeyIsDeleted(t *testing.T) {
	for _, test := range []struct {
		status        int
		code, message string
		expected      failure.Code
	}{
		{403, "AccessDenied", "User: node is not authorized to perform: kms:Decrypt", failure.Unavailable},
		{400, "KMS.DisabledException", "", failure.Unavailable},
		{400, "KMS.KMSInvalidStateException", "", failure.Unavailable},
		{400, "KMS.ThrottlingException", "", failure.Unavailable},
		{503, "SlowDown", "The rate of KMS calls is too high", failure.Unavailable},
		{403, "kms:NotAuthorized", "", failure.Unavailable},
		{400, "KMS.NotFoundException", "", failure.ObjectCorrupt},
	} {
		for _, name := range []string{"get", "range", "head"} {
			if name == "head" && test.status == http.StatusServiceUnavailable {
				continue // A HEAD request decrypts nothing, so KMS cannot throttle it.
			}
			synctest.Test(t, func(t *testing.T) {
				client := openInterceptedStore(t, staticKeys, func(writer http.ResponseWriter, request *http.Request) {
					if strings.HasSuffix(request.URL.Path, targetKey) {
						if writer.WriteHeader(test.status); request.Method != http.MethodHead {
							fmt.Fprintf(writer, "<Error><Code>%s</Code><Message>%s</Message></Error>", test.code, test.message)
						}
					}
				})
				err := objectstore.ClassifyReadError(targetKey, operations[name](t, client))
				assert.ErrorContains(t, err, "cannot use its KMS key", "%s %s", name, test.code)
				assert.Equal(t, test.expected, failure.CodeOf(err), "%s %s", name, test.code)
			})
		}
	}
}
