package cluster

import (
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/formatgate"
	"bilberry.dev/bilberry/internal/control/peer"
)

// sendWithoutLocation sends a request without a location id to node, and returns the status of the response.
func (f *memoryFleet) sendWithoutLocation(node, path, body string) int {
	request := httptest.NewRequest(http.MethodPost, path, strings.NewReader(body))
	request.Header.Set("Authorization", "Bearer secret")
	request.Header.Set("Bilberry-Target-Node", node)
	request.Header.Set(peer.SecretHeader, "secret")
	recorder := httptest.NewRecorder()
	f.Servers[node].ServeHTTP(recorder, request)
	return recorder.Code
}

func TestCallerThatHasNotProvedItsStoreIsRefused(t *testing.T) {
	fleet := newMemoryFleet()
	fleet.addNode(t, "")
	for _, path := range []string{"/db/shop/v2/pipeline", peer.PathPrefix + "connection", peer.PathPrefix + "probe"} {
		assert.Equal(t, http.StatusMisdirectedRequest, fleet.sendWithoutLocation("node-0", path, "{}"), path)
	}
}

func TestMessagesOfAReplacedProcessAreRejected(t *testing.T) {
	fleet := newMemoryFleet()
	replaced, other := fleet.addNode(t, ""), fleet.addNode(t, "")
	nodes := []string{replaced.nodeID}
	checkOwnAddress, checkPeerAddress := replaced.WatchAddresses(t.Context(), nodes), other.WatchAddresses(t.Context(), nodes)
	require.NoError(t, checkOwnAddress(replaced.nodeID))
	require.NoError(t, checkPeerAddress(replaced.nodeID))

	address := peer.Address{Node: replaced.nodeID, URL: "http://replacement"}
	_, err := NewMembership(fleet.Store, replaced.client, Record{Address: address}).Register(t.Context(), func(*Record) {})
	require.NoError(t, err)
	require.ErrorContains(t, checkOwnAddress(replaced.nodeID), address.URL)
	require.ErrorContains(t, checkPeerAddress(replaced.nodeID), address.URL)
	require.Error(t, replaced.WatchAddresses(t.Context(), nodes)(replaced.nodeID))
	require.NoError(t, other.WatchAddresses(t.Context(), nodes)(replaced.nodeID))

	local, remote := net.Pipe()
	go func() { _, _ = remote.Write([]byte{1}) }()
	count, err := memberConnection{Conn: local, membership: other, address: replaced.Self().Address}.Read(make([]byte, 1))
	require.ErrorContains(t, err, address.URL)
	require.Zero(t, count)
}

func TestProcessDetectsItsReplacementAtTheSameAddress(t *testing.T) {
	fleet := newMemoryFleet()
	replaced := fleet.addNode(t, "")
	_, err := replaced.Register(t.Context(), func(record *Record) { record.Version = formatgate.MinPeerFormat })
	require.NoError(t, err)
	checkAddress := replaced.WatchAddresses(t.Context(), []string{replaced.nodeID})
	require.NoError(t, checkAddress(replaced.nodeID))

	client := peer.NewClient(t.Context(), peer.NewLocation(fleet.Store), peer.ClientOptions{})
	replacement := NewMembership(fleet.Store, client, Record{Address: replaced.Self().Address})
	_, err = replacement.Register(t.Context(), func(*Record) {})
	require.NoError(t, err)
	require.ErrorIs(t, checkAddress(replaced.nodeID), ErrNodeIDInUse)
	_, err = replaced.Register(t.Context(), func(*Record) {})
	require.ErrorIs(t, err, ErrNodeIDInUse)
}
