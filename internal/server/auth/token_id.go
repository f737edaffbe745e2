package auth

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"regexp"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
)

// Issued ids are not recorded, so an id is random characters followed by a checksum of those
// and the tenant's id. The ids of the first release have no checksum.
const (
	randomIDLength   = 26
	idChecksumLength = 6
)

var firstReleaseIDPattern = regexp.MustCompile(`^[A-Z2-7]{26}$`)

func newTokenID(tenant chain.TenantID) string {
	return appendIDChecksum(tenant, rand.Text()[:randomIDLength])
}

func appendIDChecksum(tenant chain.TenantID, random string) string {
	checksum := sha256.Sum256(append(tenant[:], random...))
	return random + base32.StdEncoding.EncodeToString(checksum[:])[:idChecksumLength]
}

// ValidateTokenID refuses a mistyped id and one of another tenant. Its error omits the value, which may be a token.
func ValidateTokenID(tenant chain.TenantID, tokenID string) error {
	if firstReleaseIDPattern.MatchString(tokenID) ||
		len(tokenID) > randomIDLength && tokenID == appendIDChecksum(tenant, tokenID[:randomIDLength]) {
		return nil
	}
	return failure.Errorf(failure.InvalidRequest, "id is not a token id of %s, so nothing was revoked", DescribeHolder(tenant))
}

// DescribeHolder names tenant in a message about its tokens. Those of the zero tenant are agent and staff tokens.
func DescribeHolder(tenant chain.TenantID) string {
	if tenant == (chain.TenantID{}) {
		return "an agent or of staff"
	}
	return "this tenant"
}
