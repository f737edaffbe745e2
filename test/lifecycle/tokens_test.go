package lifecycle_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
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
