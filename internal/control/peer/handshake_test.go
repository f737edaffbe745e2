package peer

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/delivery"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

func copyStore(t *testing.T, original *memstore.Store) *memstore.Store {
	copied := memstore.New()
	for _, key := range original.Keys() {
		if object, err := original.Get(t.Context(), key); err == nil { // A challenge may have been deleted since.
			_, err = copied.Put(t.Context(), key, object.Data, objectstore.PutOptions{})
			require.NoError(t, err)
		}
	}
	return copied
}

func stopStore(store *memstore.Store) {
	store.SetHook(func(context.Context, memstore.Request, func() error) error {
		return failure.Errorf(failure.Unavailable, "the store is down")
	})
}

// sendEveryKind makes a call of each kind, a connection and a forwarded request, and returns their errors.
func (n *testNode) sendEveryKind(address Address) []error {
	ctx := n.t.Context()
	_, callErr := lookupMethod.Call(ctx, n.client, address, "key")
	_, callOnceErr := lookupMethod.CallOnce(ctx, n.client, address, "key")
	connection, dialErr := n.client.Dial(ctx, address)
	if dialErr == nil {
		_, dialErr = io.WriteString(connection, "ping")
		_, readErr := io.ReadAll(connection)
		dialErr = errors.Join(dialErr, readErr, connection.Close())
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, address.URL+"/db/shop/v2/pipeline", strings.NewReader("{}"))
	require.NoError(n.t, err)
	response, forwardErr := n.client.NewTransport(address).RoundTrip(request)
	if forwardErr == nil {
		response.Body.Close()
		assert.Equal(n.t, http.StatusOK, response.StatusCode)
	}
	return []error{callErr, callOnceErr, dialErr, forwardErr}
}

func (n *testNode) requireAdmitted(receiver *testNode) {
	n.t.Helper()
	require.NoError(n.t, errors.Join(n.sendEveryKind(receiver.address)...))
}

func (n *testNode) requireRefused(receiver *testNode) {
	n.t.Helper()
	servedCount := receiver.servedCount.Load()
	for _, err := range n.sendEveryKind(receiver.address) {
		require.ErrorIs(n.t, err, ErrOtherStore)
	}
	require.Equal(n.t, servedCount, receiver.servedCount.Load())
}

func TestNodesOfAStoreAndOfItsCopyRefuseEachOther(t *testing.T) {
	store := memstore.New()
	first, second := startNode(t, "first", store), startNode(t, "second", store)
	copied := copyStore(t, store)
	drill, otherDrill := startNode(t, "first", copied), startNode(t, "second", copied)
	first.requireAdmitted(second)
	drill.requireAdmitted(otherDrill)
	drill.requireRefused(second)
	second.requireRefused(drill)
}

func TestNodeThatRestartsOnACopyIsRefusedDespiteAnEarlierHandshake(t *testing.T) {
	store := memstore.New()
	first, second := startNode(t, "first", store), startNode(t, "second", store)
	first.requireAdmitted(second)
	second.restart()
	first.requireAdmitted(second)

	second.store = copyStore(t, store)
	second.restart()
	first.requireRefused(second)
}

func TestNodesThatNeverMetRecogniseEachOtherDuringAnOutage(t *testing.T) {
	store := memstore.New()
	oldest, left, right := startNode(t, "oldest", store), startNode(t, "left", store), startNode(t, "right", store)
	late := startNode(t, "late", store)
	right.requireAdmitted(late)
	left.requireAdmitted(oldest)
	oldest.requireAdmitted(right)
	stopStore(store)
	left.requireAdmitted(right)
	// late knows right only by the id that right had before it met oldest.
	right.requireAdmitted(late)
	late.requireAdmitted(left)
}

func TestNodeThatRestartsDuringAnOutageAdmitsOnlyTheCallersOfItsDisk(t *testing.T) {
	store := memstore.New()
	owner, replica := startNode(t, "owner", store), startNode(t, "replica", store)
	owner.requireAdmitted(replica)
	savedID := replica.location.GetID()
	stopStore(store)
	replica.restart()
	errs := owner.sendEveryKind(replica.address)
	assert.NotErrorIs(t, errs[0], delivery.ErrNotSent, "a repeatable call may be one step of a request that has had an effect")
	require.ErrorIs(t, errs[3], delivery.ErrNotSent)

	replica.location.SetInheritedID(savedID)
	owner.requireAdmitted(replica)
	require.Error(t, replica.client.Connect(t.Context(), owner.address), "a disk may have been copied, so it proves nothing to others")
}

func TestWebServerAtTheAddressOfANodeIsNoNode(t *testing.T) {
	for _, webServer := range []http.Handler{
		http.NotFoundHandler(),
		http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writeJSON(writer, http.StatusOK, struct{}{}) }),
	} {
		store := memstore.New()
		former, restarted := startNode(t, "node", store), startNode(t, "node", store)
		require.True(t, restarted.client.IsOtherProcessAt(t.Context(), former.address))
		former.handler.Store(&webServer)
		require.False(t, restarted.client.IsOtherProcessAt(t.Context(), former.address))
		require.Error(t, restarted.client.Connect(t.Context(), former.address))
	}
}
