package catalog

import (
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/store/register"
)

// DecodeManifestCopy parses a result of Stored.EncodeCopy for the tenant id.
func DecodeManifestCopy(id chain.TenantID, encoded []byte) (*Stored, error) {
	value, err := register.DecodeCopy(encoded)
	if err != nil {
		return nil, err
	}
	return decodeManifest(id, value, nil)
}
