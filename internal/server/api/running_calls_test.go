package api

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/failure"
)

func TestStopWaitsForCallsThatTheQueryTimeoutDoesNotBound(t *testing.T) {
	routes := append(new(Handler).listEndpoints(), new(Handler).newMessageEndpoint())
	for _, name := range []string{"verify", "snapshot", "compact", "move", "pipeline_v2", "socket_message"} {
		synctest.Test(t, func(t *testing.T) {
			h, route := &Handler{running: newRunningCalls()}, routes[slices.IndexFunc(routes, func(e endpoint) bool { return e.name == name })]
			end := h.running.addCall(newCall(nil, httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", nil), &route))
			timer := time.AfterFunc(time.Minute, end)
			h.WaitForRunningCalls(t.Context())
			if timer.Stop() {
				end()
				t.Errorf("the stop did not wait for the call %s", name)
			}
		})
	}
}

func TestStoppingNodeFinishesAPlacedForkAndRefusesTheNext(t *testing.T) {
	cluster := startCluster(t, 1)
	h, started := cluster.nodes[0].handler, make(chan struct{})
	var hasFinished atomic.Bool
	cluster.setJob(func(context.Context) error {
		close(started)
		<-h.running.others.Context().Done()
		time.Sleep(50 * time.Millisecond)
		hasFinished.Store(true)
		return nil
	})
	forkErrors := make(chan error, 1)
	go func() { forkErrors <- getError(h.forkForPeer(t.Context(), ForkRequest{Name: "first"})) }()
	<-started
	h.WaitForRunningCalls(t.Context())
	wasAwaited := hasFinished.Load()
	require.NoError(t, <-forkErrors)
	require.True(t, wasAwaited)
	requireCode(t, failure.NotOwner, getError(h.forkForPeer(t.Context(), ForkRequest{Name: "second"})))
}
