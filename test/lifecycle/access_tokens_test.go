package lifecycle_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/client"
)

func TestRevocationByIDSucceedsOnlyForATokenOfTheTenant(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(1)
		f.requireSuccess(f.admin.CreateTenant(f.ctx, "other", adminapi.CreateRequest{}))
		token, err := f.admin.CreateToken(f.ctx, name, adminapi.TokenRequest{Access: adminapi.AccessOwner})
		require.NoError(f.t, err)
		revokeID := func(tenant, id string) error {
			_, err := f.admin.RevokeTokens(f.ctx, tenant, adminapi.RevokeRequest{ID: id})
			return err
		}
		replaced := "A" + token.ID[1:]
		if replaced == token.ID {
			replaced = "B" + token.ID[1:]
		}
		for _, mistyped := range []string{replaced, token.ID[1:], token.ID + "A"} {
			f.requireCode(failure.InvalidRequest, revokeID(name, mistyped))
		}
		f.requireCode(failure.InvalidRequest, revokeID("other", token.ID))

		require.NoError(f.t, revokeID(name, "ABCDEFGHIJKLMNOPQRSTUVWXYZ"), "an id of the first release")
		require.NoError(f.t, revokeID(name, token.ID))
		_, err = f.NewClient(f.owner, token.Token).ExecuteSQL(f.ctx, name, "SELECT 1")
		f.requireCode(failure.Unauthorized, err)
	})
}

// obtainedToken is a token for the fork forkName.
type obtainedToken struct{ forkName, token string }

// obtainTokens forks the tenant as forkName, and returns a token of every kind that creator can reach from there.
func (f *fixture) obtainTokens(creator *client.Client, forkName string) []obtainedToken {
	var tokens []obtainedToken
	for source := name; len(tokens) < 4; source, forkName = forkName, forkName+"-child" {
		fork, err := creator.ForkTenant(f.ctx, source, forkName, chain.Point{})
		require.NoError(f.t, err)
		created, err := creator.CreateToken(f.ctx, forkName, adminapi.TokenRequest{Access: adminapi.AccessReadOnly})
		require.NoError(f.t, err)
		tokens = append(tokens, obtainedToken{forkName, fork.Token}, obtainedToken{forkName, created.Token})
		creator = f.NewClient(f.Machines[2], fork.Token)
	}
	return tokens
}

func (f *fixture) requireReadResults(expected failure.Code, tokens ...obtainedToken) {
	f.t.Helper()
	for index, obtained := range tokens {
		_, err := f.NewClient(f.Machines[2], obtained.token).ExecuteSQL(f.ctx, obtained.forkName, "SELECT * FROM items")
		require.Equal(f.t, expected, failure.CodeOf(err), "token %d, of %s: %v", index, obtained.forkName, err)
	}
}

func TestRevocationEndsEveryTokenObtainedThroughTheRevokedOne(t *testing.T) {
	for label, revokesAll := range map[string]bool{"by id": false, "all": true} {
		t.Run(label, func(t *testing.T) {
			runScenario(t, func(f *fixture) {
				f.createTenant(1)
				creator, creatorToken := f.createOwnerClient()
				obtained := f.obtainTokens(creator, "copy")
				independent, err := f.admin.CreateToken(f.ctx, "copy", adminapi.TokenRequest{Access: adminapi.AccessReadOnly})
				require.NoError(f.t, err)
				request := adminapi.RevokeRequest{ID: creatorToken.ID}
				if revokesAll {
					request = adminapi.RevokeRequest{All: true}
				}
				f.requireReadResults("", obtained...)
				f.requireSuccess(f.admin.RevokeTokens(f.ctx, name, request))
				f.requireReadResults(failure.Unauthorized, obtained...)
				f.requireReadResults(failure.Unauthorized, obtainedToken{"copy-child", obtained[0].token})

				f.requireReadResults("", obtainedToken{"copy", independent.Token})
				later, _ := f.createOwnerClient()
				f.requireReadResults("", f.obtainTokens(later, "later")...)
			})
		})
	}
}

func TestObtainedTokensKeepTheirStateWithoutTheirSource(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(1)
		revoked, revokedToken := f.createOwnerClient()
		valid, _ := f.createOwnerClient()
		endedTokens, validTokens := f.obtainTokens(revoked, "ended"), f.obtainTokens(valid, "valid")
		f.requireSuccess(f.admin.RevokeTokens(f.ctx, name, adminapi.RevokeRequest{ID: revokedToken.ID}))
		requireStates := func() {
			f.t.Helper()
			time.Sleep(2 * time.Second) // Every lease ends.
			f.requireReadResults("", validTokens...)
			f.requireReadResults(failure.Unauthorized, endedTokens...)
		}
		time.Sleep(time.Minute) // The forks hydrate.
		requireStates()
		f.startOutage()
		requireStates()
		f.endOutage()

		f.requireSuccess(f.admin.UpdateSettings(f.ctx, name, adminapi.TenantSettings{Retention: "30s"}))
		f.requireSuccess(f.admin.DeleteTenant(f.ctx, name))
		requireStates()
		time.Sleep(5 * time.Minute)
		require.True(f.t, f.readManifest().IsTombstone())
		requireStates()
	})
}
