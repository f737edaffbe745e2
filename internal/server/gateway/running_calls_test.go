package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/control/config"
)

func TestShutdownTimeoutBoundsEveryCall(t *testing.T) {
	const timeout = 7 * time.Minute
	for name, testCase := range map[string]struct {
		callDuration, signalDelay, expected time.Duration
		isOperation                         bool
	}{
		"finishing call":      {callDuration: timeout - time.Second, expected: timeout - time.Second},
		"longer call":         {callDuration: time.Hour, expected: timeout},
		"finishing operation": {callDuration: time.Minute, isOperation: true, expected: time.Minute + resultPollDuration},
		"longer operation":    {callDuration: time.Hour, isOperation: true, expected: timeout},
		"repeated signal":     {callDuration: time.Hour, signalDelay: time.Second, expected: time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			repeatedStop := make(chan struct{})
			g := &Gateway{Running: newRunningCalls(), Options: Options{Config: config.Config{ShutdownTimeout: timeout}, RepeatedStop: repeatedStop}}
			add := g.Running.AddCall
			if testCase.isOperation {
				add = g.Running.AddOperation
			}
			time.AfterFunc(testCase.callDuration, add())
			time.AfterFunc(time.Millisecond, func() { g.Running.AddCall() }) // A later call, which never ends, is not awaited.
			if testCase.signalDelay > 0 {
				time.AfterFunc(testCase.signalDelay, func() { close(repeatedStop) })
			}
			startTime := time.Now()
			g.WaitForRunningCalls(t.Context())
			require.Equal(t, testCase.expected, time.Since(startTime), name)
			time.Sleep(2 * time.Hour)
		})
	}
}
