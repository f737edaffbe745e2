package catalog

import (
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/store/register"
)

// DecodeManifestCopy parses a result of Versioned.EncodeCopy for the tenant id.
func DecodeManifestCopy(id chain.TenantID, encoded []byte) (*Versioned, error) {
	value, err := register.DecodeCopy(encoded)
	if err != nil {
		return nil, err
	}
	return decodeManifest(id, value, nil)
}
