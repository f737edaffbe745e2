package api

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/testsupport/knownbug"
)

func TestStopFinishesEveryCallThatMakesProgress(t *testing.T) {
	const callDuration = time.Hour
	for _, testCase := range []struct {
		route   endpoint
		isAdmin bool
		symptom string
	}{
		{endpoint{name: "pipeline_v2", body: hranaBody}, false, "interrupts pipeline_v2 after 30m0s"},
		{endpoint{name: "sync"}, true, "interrupts sync after 32s"},
		{endpoint{name: "drain"}, true, "interrupts drain after 32s"},
	} {
		synctest.Test(t, func(t *testing.T) {
			h := &Handler{running: newRunningCalls(), options: Options{Config: config.Default()}}
			c, end := beginCall(t, h, testCase.route, testCase.isAdmin)
			stopDuration := measureStop(t, h, func() {
				defer end()
				recordWorkFor(c, callDuration)
			})
			var violation error
			if stopDuration < callDuration {
				violation = fmt.Errorf("the stop interrupts %s after %s", testCase.route.name, stopDuration)
			}
			knownbug.ExpectFailure(t, "n2582", testCase.symptom, violation)
		})
	}
}
