package lifecycle_test

import (
	"testing"
	"time"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/sourceapi"
)

// startRegistrationOnNewHost returns one HeartbeatInterval after a process with the spool of a has begun to register.
func (a *scriptedAgent) startRegistrationOnNewHost() (waitForRegistration func() error) {
	registration := a.continueSession()
	registration.Host = "container-2"
	waitForRegistration = startCall(func() (sourceapi.State, error) { return a.admin.RegisterSource(a.ctx, name, registration) })
	time.Sleep(sourceapi.HeartbeatInterval)
	return waitForRegistration
}

func (a *scriptedAgent) sendHeartbeatWithoutWatermark() {
	report := sourceapi.FileReport{Session: a.state.Session, Base: sourceapi.GetBase(a.state.Position)}
	a.requireSuccess(a.admin.SendHeartbeat(a.ctx, sourceapi.Heartbeat{Files: []sourceapi.FileReport{report}}))
}

func TestLateCallsOfAKilledAgentDoNotFenceItsSuccessor(t *testing.T) {
	runWithAgent(t, func(a *scriptedAgent) {
		a.captureRow()
		waitForRegistration := a.startRegistrationOnNewHost()
		a.deliverSpool()
		a.sendHeartbeatWithoutWatermark()
		a.requireSuccess(nil, waitForRegistration())
	})
}

func TestRepeatedHeartbeatsWithoutAWatermarkFenceAClone(t *testing.T) {
	runWithAgent(t, func(a *scriptedAgent) {
		waitForRegistration := a.startRegistrationOnNewHost()
		a.sendHeartbeatWithoutWatermark()
		time.Sleep(sourceapi.HeartbeatInterval)
		a.sendHeartbeatWithoutWatermark()
		a.requireCode(failure.SourceFenced, waitForRegistration())
	})
}
