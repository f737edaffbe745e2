package api

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/progress"
	"bilberry.dev/bilberry/internal/testsupport/knownbug"
)

func beginCall(t *testing.T, h *Handler, route endpoint, isAdmin bool) (c *call, end func()) {
	c = newCall(nil, httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", nil), &route)
	c.identity.Admin = isAdmin
	return c, h.running.addCall(c)
}

// measureStop runs work during a stop of h, and returns the duration of the stop.
func measureStop(t *testing.T, h *Handler, work func()) time.Duration {
	stopDuration, startTime := make(chan time.Duration, 1), time.Now()
	go func() {
		h.WaitForRunningCalls(t.Context())
		stopDuration <- time.Since(startTime)
	}()
	synctest.Wait()
	work()
	return <-stopDuration
}

func recordWorkFor(c *call, duration time.Duration) {
	for range duration / time.Minute {
		time.Sleep(time.Minute)
		progress.RecordWork(c.getContext())
	}
}

func TestTenantTokenCannotDelayAStopWithoutLimit(t *testing.T) {
	const callDuration = 2 * time.Hour
	script := endpoint{name: "pipeline_v2", body: hranaBody}
	for _, testCase := range []struct {
		route    endpoint
		isAdmin  bool
		expected time.Duration
	}{
		{script, false, 30 * time.Minute},
		{endpoint{name: "export"}, false, 30 * time.Minute},
		{endpoint{name: "download"}, false, 30 * time.Minute},
		{endpoint{name: "restore"}, false, callDuration},
		{script, true, callDuration},
	} {
		synctest.Test(t, func(t *testing.T) {
			h := &Handler{running: newRunningCalls()}
			c, end := beginCall(t, h, testCase.route, testCase.isAdmin)
			require.Equal(t, testCase.expected, measureStop(t, h, func() {
				defer end()
				_, endLaterCall := beginCall(t, h, script, true)
				defer endLaterCall()
				recordWorkFor(c, callDuration)
			}), testCase.route.name)
		})
	}
}

func TestUnfinishedBodyOfATenantTokenDoesNotExtendAStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := &Handler{running: newRunningCalls()}
		script, endScript := beginCall(t, h, endpoint{name: "pipeline_v2", body: hranaBody}, false)
		restore, endRestore := beginCall(t, h, endpoint{name: "restore", body: jsonBody}, false)
		reader, writer := io.Pipe()
		restore.request.Body = reader
		go func() {
			defer endRestore()
			_ = h.readBody(restore)
		}()
		require.Equal(t, clientPacedStopTimeout, measureStop(t, h, func() {
			defer endScript()
			recordWorkFor(script, 2*time.Hour)
			require.NoError(t, writer.Close())
		}))
	})
}

func TestStopWaitsForACallQueuedBehindWorkThatItDoesNotAwait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const workDuration = 6 * time.Minute
		h := &Handler{running: newRunningCalls()}
		_, endQueuedCall := beginCall(t, h, endpoint{name: "verify"}, true)
		stopDuration := measureStop(t, h, func() {
			defer endQueuedCall()
			blocker, end := beginCall(t, h, endpoint{name: "verify"}, true)
			defer end()
			recordWorkFor(blocker, workDuration)
		})
		var violation error
		if stopDuration < workDuration {
			violation = fmt.Errorf("the stop interrupts the queued call after %s", stopDuration)
		}
		knownbug.ExpectFailure(t, "s182", "interrupts the queued call after 5m0s", violation)
	})
}
