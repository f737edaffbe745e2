package node

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
)

// Both copies of a binding are written at once, so a check of the bucket that runs beside them would come too early.
func TestCreationWhoseBindingGoesToACopyOfTheBucketIsNotAcknowledged(t *testing.T) {
	network := newTestNetwork(t)
	node := network.newNode("node", "host", network.newStore(), 0)
	var copied atomic.Pointer[testStore]
	node.beforeRequest = func(request *http.Request) {
		if request.Method == http.MethodPut && strings.Contains(request.URL.Path, "names/created/") {
			time.Sleep(100 * time.Millisecond) // A check that started with this request has passed.
			node.redirectEndpoint(*copied.Load())
		}
	}
	startNodes(node)
	node.createShop()
	copied.Store(new(network.copyStore(node.store)))
	_, err := node.admin.CreateTenant(t.Context(), "created", adminapi.CreateRequest{})
	require.Equal(t, failure.OutcomeUnknown, failure.CodeOf(err), err)
}
