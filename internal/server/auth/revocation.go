package auth

import (
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
)

const (
	// maxRevokedTokens bounds the size of a manifest.
	maxRevokedTokens = 1000
	// expiryMargin keeps a revocation after its token expires, for owners whose clock is behind.
	expiryMargin = 24 * time.Hour
)

// RevokeToken adds tokenID to tokens and removes the entries of expired tokens.
// expiresAt is nil if the token does not expire or its expiry is unknown.
func RevokeToken(tokens *manifest.Tokens, tokenID string, expiresAt *time.Time, now chain.Time) error {
	revoked := map[string]chain.Time{tokenID: 0}
	if expiresAt != nil {
		revoked[tokenID] = chain.TimeOf(*expiresAt)
	}
	cutoff := now.Add(-expiryMargin)
	for id, expiry := range tokens.Revoked {
		if expiry == 0 || expiry > cutoff {
			revoked[id] = expiry
		}
	}
	if len(revoked) > maxRevokedTokens {
		return failure.Errorf(failure.Conflict, "the tenant has %d revoked tokens, which is the limit; revoke all tokens instead", maxRevokedTokens)
	}
	tokens.Revoked = revoked
	return nil
}

// RevokeAllTokens revokes every token issued so far.
func RevokeAllTokens(tokens *manifest.Tokens) {
	*tokens = manifest.Tokens{Epoch: tokens.Epoch + 1}
}
