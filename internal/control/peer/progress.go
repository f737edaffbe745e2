package peer

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"sync"
	"sync/atomic"
	"time"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/progress"
)

const (
	// progressHeader asks for progress in a request, and carries it in responses with status 102.
	progressHeader = "Bilberry-Progress"
	// stepHeader, in such a response, states that the handler has called progress.RecordStep since the last one.
	stepHeader       = "Bilberry-Step"
	progressInterval = 200 * time.Millisecond
)

type progressReport struct {
	Phase          string `json:"phase"`
	CompletedBytes int64  `json:"completed_bytes"`
	TotalBytes     int64  `json:"total_bytes"`
}

// subscribeToProgress returns a request that passes its handler's progress to the progress.Func of its context.
func subscribeToProgress(request *http.Request) *http.Request {
	ctx := request.Context()
	request.Header.Set(progressHeader, "subscribe")
	return request.WithContext(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		Got1xxResponse: func(_ int, header textproto.MIMEHeader) error {
			if header.Get(stepHeader) != "" {
				progress.RecordStep(ctx)
			}
			var report progressReport
			if json.Unmarshal([]byte(header.Get(progressHeader)), &report) == nil {
				progress.Report(ctx, report.Phase, report.CompletedBytes, report.TotalBytes)
			}
			return nil
		},
	}))
}

// runWithProgress calls work, and meanwhile writes its latest progress if request has subscribed to it.
func runWithProgress(writer http.ResponseWriter, request *http.Request, work func(context.Context)) {
	if request.Header.Get(progressHeader) == "" {
		work(request.Context())
		return
	}
	var unsent atomic.Pointer[progressReport]
	var hasAdvanced atomic.Bool
	var sender sync.WaitGroup
	defer sender.Wait()
	sending, stopSending := context.WithCancel(request.Context())
	defer stopSending()
	sender.Go(func() {
		for contextutil.Sleep(sending, progressInterval) {
			report, isStep := unsent.Swap(nil), hasAdvanced.Swap(false)
			if report != nil {
				encoded, _ := json.Marshal(report) // Strings and integers always encode.
				writer.Header().Set(progressHeader, string(encoded))
			}
			if isStep {
				writer.Header().Set(stepHeader, "1")
			}
			if report != nil || isStep {
				writer.WriteHeader(http.StatusProcessing)
				for _, name := range []string{progressHeader, stepHeader} {
					writer.Header().Del(name)
				}
			}
		}
	})
	ctx := progress.WithStepFunc(request.Context(), func() { hasAdvanced.Store(true) })
	work(progress.WithFunc(ctx, func(phase string, completedBytes, totalBytes int64) {
		unsent.Store(&progressReport{phase, completedBytes, totalBytes})
	}))
}
