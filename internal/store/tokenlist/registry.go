// Package tokenlist keeps the list of a cluster's agent and staff tokens. A token is valid only while the list has its id.
package tokenlist

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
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

func encodeList(tokens []Entry) ([]byte, error) {
	body, err := json.Marshal(tokens)
	return chain.AppendChecksum(append(listFormat.EncodeHeader(), body...)), err
}

// decodeValue takes the zero Value for an empty list.
func decodeValue(value register.Value) ([]Entry, error) {
	if value.Revision == 0 {
		return nil, nil
	}
	return Decode(value.Data)
}

// Read returns the stored tokens, oldest first. A node uses a Registry instead.
func Read(ctx context.Context, store objectstore.Store) ([]Entry, error) {
	value, err := register.Read(ctx, store, layout.AgentTokens.FormatKey())
	if err != nil && !errors.Is(err, objectstore.ErrNotFound) {
		return nil, err
	}
	return decodeValue(value)
}

// Registry reads and changes the list for one node. It remembers what it has read, and so undoes a loss or rollback.
// The zero value has read nothing. It is safe for concurrent use.
type Registry struct {
	mutex sync.Mutex
	// known is the highest revision that the node has seen.
	known register.Value
	// removedIDs has the tokens that a later revision lacked. No id is issued twice, so they never become valid again,
	// even if a node that has missed their removal continues a rolled-back list.
	removedIDs map[string]bool
}

// HasList reports whether the node has seen a list, which may be empty.
func (r *Registry) HasList() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.known.Revision != 0
}

// observeValue returns the valid tokens, given that the store has stored. The store is behind if that has other ones.
func (r *Registry) observeValue(stored register.Value) (tokens []Entry, known register.Value, isStoreBehind bool, _ error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	tokens, err := decodeValue(r.known)
	if err == nil && stored.Revision >= r.known.Revision && !bytes.Equal(stored.Data, r.known.Data) {
		previous := tokens
		if tokens, err = decodeValue(stored); err == nil && stored.Revision > r.known.Revision {
			r.recordRemovals(previous, tokens)
		}
	}
	if err != nil {
		return nil, known, false, err
	}
	if stored.Revision >= r.known.Revision {
		r.known = stored
	}
	listedCount := len(tokens)
	tokens = slices.DeleteFunc(tokens, func(token Entry) bool { return r.removedIDs[token.ID] })
	return tokens, r.known, stored.Revision < r.known.Revision || len(tokens) < listedCount, nil
}

func (r *Registry) recordRemovals(previous, next []Entry) {
	isListed := map[string]bool{}
	for _, token := range next {
		isListed[token.ID] = true
	}
	if r.removedIDs == nil {
		r.removedIDs = map[string]bool{}
	}
	for _, token := range previous {
		if !isListed[token.ID] {
			r.removedIDs[token.ID] = true
		}
	}
}

// Read returns the valid tokens, oldest first. It repairs the stored list, and its result does not depend on that.
func (r *Registry) Read(ctx context.Context, store objectstore.Store) ([]Entry, error) {
	stored, err := register.Read(ctx, store, layout.AgentTokens.FormatKey())
	if r.HasList() || errors.Is(err, objectstore.ErrNotFound) {
		stored, err = register.IgnoreLoss(stored, err)
	}
	if err != nil {
		return nil, err
	}
	tokens, _, isStoreBehind, err := r.observeValue(stored)
	if err == nil && (isStoreBehind || len(stored.Degraded) > 0) {
		if err := r.Update(ctx, store, nil); err != nil {
			slog.Warn("the repair of the list of agent and staff tokens failed, and the next read repeats it", "error", err)
		}
	}
	return tokens, err
}

// Update replaces the list by the result of change, which may run more than once. A nil change only repairs it.
// A lost list that the node has never seen counts as empty.
func (r *Registry) Update(ctx context.Context, store objectstore.Store, change func([]Entry) ([]Entry, error)) error {
	const maxAttemptCount = 16
	for attempt := 1; ; attempt++ {
		if err := r.updateOnce(ctx, store, change); !errors.Is(err, register.ErrConflict) || attempt == maxAttemptCount {
			return err
		}
	}
}

func (r *Registry) updateOnce(ctx context.Context, store objectstore.Store, change func([]Entry) ([]Entry, error)) error {
	key := layout.AgentTokens.FormatKey()
	stored, err := register.IgnoreLoss(register.Heal(ctx, store, key))
	if err != nil {
		return err
	}
	tokens, known, isStoreBehind, err := r.observeValue(stored)
	switch {
	case err != nil || change == nil && !isStoreBehind:
		return err
	case stored.Revision < known.Revision:
		if stored, err = register.Rewrite(ctx, store, key, stored, known); err == nil {
			slog.Warn("the store had lost or rolled back the list of agent and staff tokens, which is rewritten", "revision", known.Revision)
		}
	}
	if err == nil && change != nil {
		tokens, err = change(tokens)
	}
	var data []byte
	if err == nil {
		data, err = encodeList(tokens)
	}
	if err != nil || change == nil && bytes.Equal(data, stored.Data) {
		return err
	}
	if stored, err = register.Overwrite(ctx, store, key, stored, 0, data); err == nil {
		_, _, _, err = r.observeValue(stored)
	}
	return err
}
