package cluster

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/store/register"
)

// sendAsFirstRelease sends a request without a location id to node, and returns the status of the response.
func (f *memoryFleet) sendAsFirstRelease(node, path, body string) int {
	request := httptest.NewRequest(http.MethodPost, path, strings.NewReader(body))
	request.Header.Set("Authorization", "Bearer secret")
	request.Header.Set("Bilberry-Target-Node", node)
	request.Header.Set(peer.SecretHeader, "secret")
	recorder := httptest.NewRecorder()
	f.servers[node].ServeHTTP(recorder, request)
	return recorder.Code
}

func TestFirstReleaseIsAdmittedOnlyWhileTheClusterHasSuchANode(t *testing.T) {
	const forwardedPath, probePath = "/db/shop/v2/pipeline", peer.PathPrefix + string(probeMethod)
	fleet := newMemoryFleet()
	receiver, other := fleet.addNode(t, ""), fleet.addNode(t, "")
	assert.Equal(t, http.StatusMisdirectedRequest, fleet.sendAsFirstRelease("node-0", forwardedPath, ""))
	assert.Equal(t, http.StatusMisdirectedRequest, fleet.sendAsFirstRelease("node-0", peer.PathPrefix+"connection", ""))

	drillRecord := `{"version":1,"node":"node-1","url":"http://drill","stream_number":1}`
	assert.Equal(t, http.StatusUnprocessableEntity, fleet.sendAsFirstRelease("node-0", probePath, drillRecord))
	assert.Equal(t, other.Self(), receiver.getMember("node-1").record)
	assert.Equal(t, http.StatusMisdirectedRequest, fleet.sendAsFirstRelease("node-0", forwardedPath, ""))

	downgradedRecord := strings.Replace(drillRecord, "drill", "node-1", 1)
	assert.Equal(t, http.StatusOK, fleet.sendAsFirstRelease("node-0", probePath, downgradedRecord))
	assert.Equal(t, http.StatusNotFound, fleet.sendAsFirstRelease("node-0", forwardedPath, ""), "the public handler of the fleet")

	// A node that has never probed the receiver is found in the store.
	_, err := register.Swap(t.Context(), fleet.store, getRecordKey("old"), register.Value{}, []byte(`{"version":1,"node":"old"}`))
	require.NoError(t, err)
	other.listedAt = time.Time{}
	assert.Equal(t, http.StatusNotFound, fleet.sendAsFirstRelease("node-1", forwardedPath, ""))
}
