package cluster

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"bilberry.dev/bilberry/internal/control/peer"
)

// sendWithoutLocation sends a request without a location id to node, and returns the status of the response.
func (f *memoryFleet) sendWithoutLocation(node, path, body string) int {
	request := httptest.NewRequest(http.MethodPost, path, strings.NewReader(body))
	request.Header.Set("Authorization", "Bearer secret")
	request.Header.Set("Bilberry-Target-Node", node)
	request.Header.Set(peer.SecretHeader, "secret")
	recorder := httptest.NewRecorder()
	f.servers[node].ServeHTTP(recorder, request)
	return recorder.Code
}

func TestCallerThatHasNotProvedItsStoreIsRefused(t *testing.T) {
	fleet := newMemoryFleet()
	fleet.addNode(t, "")
	for _, path := range []string{"/db/shop/v2/pipeline", peer.PathPrefix + "connection", peer.PathPrefix + "probe"} {
		assert.Equal(t, http.StatusMisdirectedRequest, fleet.sendWithoutLocation("node-0", path, "{}"), path)
	}
}
