// Package chain defines the values that every layer shares: tenant and stream
// identifiers, positions, the database checksum and transaction records.
package chain

import (
	"crypto/rand"
	"encoding/hex"
	"fmt"
)

// TenantID identifies a tenant in storage keys. A reused name gets a new TenantID.
type TenantID [16]byte

// NewTenantID returns a random TenantID.
func NewTenantID() TenantID {
	var id TenantID
	_, _ = rand.Read(id[:]) // crypto/rand.Read never returns an error.
	return id
}

// String returns 32 hexadecimal digits.
func (id TenantID) String() string { return hex.EncodeToString(id[:]) }

// KeyPrefix returns the prefix of every storage key of the tenant, with a trailing slash.
func (id TenantID) KeyPrefix() string { return "tenants/" + id.String() + "/" }

// MarshalText implements encoding.TextMarshaler.
func (id TenantID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *TenantID) UnmarshalText(text []byte) error {
	return decodeHex(id[:], text, "tenant id")
}

func decodeHex(destination, text []byte, description string) error {
	if len(text) != 2*len(destination) {
		return fmt.Errorf("%s has %d characters, expected %d", description, len(text), 2*len(destination))
	}
	if _, err := hex.Decode(destination, text); err != nil {
		return fmt.Errorf("%s %q: %w", description, text, err)
	}
	return nil
}

// StreamID identifies a node's sequence of packs. A restart starts a new epoch
// of the same stream. A node starts a new stream only after its tenants failed over.
type StreamID struct {
	Node   string `json:"node"`
	Number uint64 `json:"number"`
}

// String returns "node/number".
func (id StreamID) String() string { return fmt.Sprintf("%s/%d", id.Node, id.Number) }

// KeyPrefix returns the prefix of every storage key of the stream, with a trailing slash.
func (id StreamID) KeyPrefix() string { return "streams/" + id.String() + "/" }
