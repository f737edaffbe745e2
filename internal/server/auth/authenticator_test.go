package auth

import (
	"crypto/rand"
	"math"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
)

var sampleGrant = Grant{Tenant: chain.TenantID{1}, TenantName: "shop", Access: adminapi.AccessReadOnly, Epoch: 3}

func newTestAuthenticator(keys ...string) *Authenticator {
	return NewAuthenticator(rand.Text(), rand.Text(), keys, nil)
}

func issueToken(t testing.TB, authenticator *Authenticator, grant Grant) string {
	token, err := authenticator.IssueToken(grant)
	require.NoError(t, err)
	return token.Token
}

func TestKeyRotation(t *testing.T) {
	before, during, after := newTestAuthenticator("old"), newTestAuthenticator("new", "old"), newTestAuthenticator("new")
	oldToken, newToken := issueToken(t, before, sampleGrant), issueToken(t, during, sampleGrant)
	identity, err := during.Authenticate(oldToken)
	require.NoError(t, err)
	assert.Equal(t, sampleGrant, identity.Grant)
	_, err = after.Authenticate(newToken)
	require.NoError(t, err)
	_, err = after.Authenticate(oldToken)
	assert.Equal(t, failure.Unauthorized, failure.CodeOf(err))
}

func TestCachedTokenExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authenticator := newTestAuthenticator("key")
		token := issueToken(t, authenticator, Grant{ExpiresAt: new(time.Now().Add(time.Hour))})
		_, err := authenticator.Authenticate(token)
		require.NoError(t, err)
		time.Sleep(time.Hour)
		_, err = authenticator.Authenticate(token)
		assert.ErrorContains(t, err, "expired")
	})
}

func TestUnsignedAndForeignTokensAreRefused(t *testing.T) {
	unsigned, err := jwt.NewWithClaims(jwt.SigningMethodNone, jwt.MapClaims{"iss": issuer}).SignedString(jwt.UnsafeAllowNoneSignatureType)
	require.NoError(t, err)
	foreign, err := jwt.NewWithClaims(jwt.SigningMethodHS256, jwt.MapClaims{"iss": "other"}).SignedString([]byte("key"))
	require.NoError(t, err)
	for _, token := range []string{unsigned, foreign, ""} {
		_, err := newTestAuthenticator("key").Authenticate(token)
		assert.Equal(t, failure.Unauthorized, failure.CodeOf(err))
	}
}

func TestRevocationListDropsExpiredTokensAndIsBounded(t *testing.T) {
	var tokens manifest.Tokens
	require.NoError(t, RevokeToken(&tokens, "long expired", new(time.Now().Add(-2*expiryMargin)), chain.Now()))
	require.NoError(t, RevokeToken(&tokens, "just expired", new(time.Now().Add(-time.Minute)), chain.Now()))
	for range maxRevokedTokens - 1 {
		require.NoError(t, RevokeToken(&tokens, rand.Text(), nil, chain.Now()))
	}
	assert.NotContains(t, tokens.Revoked, "long expired")
	assert.Contains(t, tokens.Revoked, "just expired")
	assert.Equal(t, failure.Conflict, failure.CodeOf(RevokeToken(&tokens, rand.Text(), nil, chain.Now())))
}

func FuzzAuthenticate(f *testing.F) {
	authenticator := newTestAuthenticator("key")
	f.Add(issueToken(f, authenticator, sampleGrant))
	f.Fuzz(func(t *testing.T, token string) {
		if identity, err := authenticator.Authenticate(token); err == nil {
			assert.Equal(t, Identity{TokenID: identity.TokenID, Grant: sampleGrant}, identity)
		}
	})
}

func BenchmarkAuthenticate(b *testing.B) {
	authenticator := newTestAuthenticator("key")
	token := issueToken(b, authenticator, sampleGrant)
	for name, verify := range map[string]func(string) (Identity, error){"cached": authenticator.Authenticate, "uncached": authenticator.ParseToken} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if _, err := verify(token); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func TestLongestChainOfTokensIsValidAndCannotGrow(t *testing.T) {
	authenticator := newTestAuthenticator("key")
	name := strings.Repeat("n", 128)
	identity := Identity{Admin: true}
	for range maxAncestorCount + 1 {
		ancestors, err := identity.BuildAncestors()
		require.NoError(t, err)
		identity, err = authenticator.Authenticate(issueToken(t, authenticator, Grant{
			Tenant: chain.TenantID{1}, TenantName: name, Epoch: math.MaxUint64, ShareName: name[1:], ShareID: chain.TenantID{2}, Ancestors: ancestors,
		}))
		require.NoError(t, err)
	}
	_, err := identity.BuildAncestors()
	assert.Equal(t, failure.Forbidden, failure.CodeOf(err))
}
