package api

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"bilberry.dev/bilberry/internal/base/progress"
	"bilberry.dev/bilberry/internal/testsupport/knownbug"
)

func TestStopWaitsForADownloadWhoseChunksTakeSixMinutes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readDuration = 6 * time.Minute
		h := &Handler{running: newRunningCalls()}
		c := newCall(nil, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil), &endpoint{name: "download"})
		end, startTime := h.running.addCall(c), time.Now()
		var download sync.WaitGroup
		defer download.Wait()
		download.Go(func() {
			defer end()
			for time.Since(startTime) < readDuration {
				time.Sleep(time.Second)
				progress.RecordStep(c.getContext()) // The store's client reports nothing else for an incomplete read.
			}
		})
		h.WaitForRunningCalls(t.Context())
		var violation error
		if elapsed := time.Since(startTime); elapsed < readDuration {
			violation = fmt.Errorf("the stop interrupts the download after %s", elapsed)
		}
		knownbug.ExpectFailure(t, "n2252", "interrupts the download after 5m0s", violation)
	})
}
