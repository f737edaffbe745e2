package lifecycle_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/sourceapi"
	"bilberry.dev/bilberry/internal/testsupport/knownbug"
)

// continueSession returns the registration of a later process with the spool of a.
func (a *scriptedAgent) continueSession() sourceapi.Registration {
	registration := a.registration
	registration.Tenant, registration.Epoch = a.state.Session.Tenant, a.state.Session.Epoch
	return registration
}

func TestLiveAgentKeepsItsTenant(t *testing.T) {
	for caseName, testCase := range map[string]struct {
		change   func(*sourceapi.Registration)
		expected failure.Code
	}{
		"spool on another host":   {func(r *sourceapi.Registration) { r.Host = "staging" }, failure.SourceFenced},
		"spool for another path":  {func(r *sourceapi.Registration) { r.Path = "/staging/shop.db" }, failure.SourceFenced},
		"spool that has diverged": {func(r *sourceapi.Registration) { r.Epoch = 0 }, failure.SourceFenced},
		"empty spool": {func(r *sourceapi.Registration) {
			*r = sourceapi.Registration{Agent: "second", Host: r.Host, Path: r.Path, PageSize: r.PageSize}
		}, failure.Conflict},
	} {
		t.Run(caseName, func(t *testing.T) {
			runWithAgent(t, func(a *scriptedAgent) {
				second := a.continueSession()
				testCase.change(&second)
				waitForRegistration := startCall(func() (sourceapi.State, error) { return a.admin.RegisterSource(a.ctx, name, second) })
				time.Sleep(sourceapi.HeartbeatInterval)
				a.closeTime()
				a.requireCode(testCase.expected, waitForRegistration())
				a.captureRow()
				a.deliverSpool()

				// The first agent stays silent. The reply to the first call may be lost.
				for range 2 {
					a.requireSuccess(a.admin.RegisterSource(a.ctx, name, second))
				}
				a.requireCode(failure.SourceFenced, getCallError(a.admin.SendBatch(a.ctx, a.newBatch())))
				source := a.waitForStatus().Source
				require.Equal(t, []string{second.Host, second.Path}, []string{source.Host, source.Path})
			})
		})
	}
}

func TestRegistrationRefusesControlCharacters(t *testing.T) {
	runWithAgent(t, func(a *scriptedAgent) {
		registration := a.continueSession()
		registration.Path += "\x1b[2J"
		a.requireCode(failure.InvalidRequest, getCallError(a.admin.RegisterSource(a.ctx, name, registration)))
	})
}

func TestAgentTokenOnAClonedServerDoesNotTakeTheTenantOfAStoppedAgent(t *testing.T) {
	runWithAgent(t, func(a *scriptedAgent) {
		token, err := a.admin.CreateAgentToken(a.ctx, adminapi.AgentTokenRequest{NamePrefix: name})
		require.NoError(t, err)
		clone := a.continueSession()
		clone.Host = "staging"
		var violation error
		if _, err := a.NewClient(a.owner, token.Token).RegisterSource(a.ctx, name, clone); err == nil {
			violation = errors.New("the clone has taken the tenant")
		}
		knownbug.ExpectFailure(t, "w903", "has taken the tenant", violation)
	})
}
