// Package tokenlist keeps the list of a cluster's agent and staff tokens. A token is valid only while the list has its id.
package tokenlist

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
)

// MaxTokenCount bounds the size of the list.
const MaxTokenCount = 5000

var listFormat = chain.Format{Name: "token list", Magic: "BBAG", Version: 1}

// Entry describes a token without its secret. A staff token has Name and Role, and an agent token NamePrefix.
type Entry struct {
	ID         string        `json:"id"`
	NamePrefix string        `json:"name_prefix"`
	Name       string        `json:"name,omitempty"`
	Role       adminapi.Role `json:"role,omitempty"`
	CreatedAt  time.Time     `json:"created_at"`
	ExpiresAt  *time.Time    `json:"expires_at"`
}

// IsStaff is false for an agent token.
func (e Entry) IsStaff() bool { return e.Role != "" }

// Decode parses a stored list. It refuses an unknown field, which may restrict a token.
func Decode(data []byte) (tokens []Entry, _ error) {
	body, err := listFormat.DecodeEnvelope(data)
	if err != nil {
		return nil, err
	}
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&tokens); err != nil {
		return nil, fmt.Errorf("%s: %w: %w", listFormat.Name, err, chain.ErrUnsupportedVersion)
	}
	return tokens, nil
}

// Read returns the tokens, oldest first.
func Read(ctx context.Context, store objectstore.Store) ([]Entry, error) {
	value, err := register.Read(ctx, store, layout.AgentTokens.FormatKey())
	if errors.Is(err, objectstore.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return Decode(value.Data)
}

// Update replaces the list by the result of change, which may run more than once. A lost list counts as empty.
func Update(ctx context.Context, store objectstore.Store, change func([]Entry) ([]Entry, error)) error {
	const maxAttemptCount = 16
	key := layout.AgentTokens.FormatKey()
	for attempt := 1; ; attempt++ {
		var tokens []Entry
		stored, err := register.IgnoreLoss(register.Heal(ctx, store, key))
		if err == nil && len(stored.Data) > 0 {
			tokens, err = Decode(stored.Data)
		}
		if err == nil {
			tokens, err = change(tokens)
		}
		var body []byte
		if err == nil {
			body, err = json.Marshal(tokens)
		}
		if err == nil {
			_, err = register.Overwrite(ctx, store, key, stored, 0, chain.AppendChecksum(append(listFormat.EncodeHeader(), body...)))
		}
		if !errors.Is(err, register.ErrConflict) || attempt == maxAttemptCount {
			return err
		}
	}
}
