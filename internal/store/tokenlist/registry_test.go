package tokenlist

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/store/register"
)

var copyKeys = register.CopyKeys(layout.AgentTokens.FormatKey())

type listFixture struct {
	*testing.T
	store *memstore.Store
}

func (f listFixture) addToken(node *Registry, id string) {
	require.NoError(f, node.Update(f.Context(), f.store, func(tokens []Entry) ([]Entry, error) { return append(tokens, Entry{ID: id}), nil }))
}

func (f listFixture) revokeToken(node *Registry, id string) {
	require.NoError(f, node.Update(f.Context(), f.store, func(tokens []Entry) ([]Entry, error) {
		return slices.DeleteFunc(tokens, func(token Entry) bool { return token.ID == id }), nil
	}))
}

// requireTokens checks a read of node, and then what a node that starts afterwards reads.
func (f listFixture) requireTokens(node *Registry, expected ...string) {
	f.Helper()
	for _, reader := range []*Registry{node, {}} {
		tokens, err := reader.Read(f.Context(), f.store)
		require.NoError(f, err)
		var ids []string
		for _, token := range tokens {
			ids = append(ids, token.ID)
		}
		require.Equal(f, expected, ids)
	}
}

func (f listFixture) putCopies(data []byte) {
	for _, key := range copyKeys {
		_, err := f.store.Put(f.Context(), key, data, objectstore.PutOptions{})
		require.NoError(f, err)
	}
}

func (f listFixture) saveCopies() (rollBack func()) {
	saved, err := f.store.Get(f.Context(), copyKeys[0])
	require.NoError(f, err)
	return func() { f.putCopies(saved.Data) }
}

func TestNodeUndoesALossOrRollbackOfTheList(t *testing.T) {
	for _, fault := range []string{"loss", "corruption", "rollback"} {
		t.Run(fault, func(t *testing.T) {
			f, node, outdated := listFixture{t, memstore.New()}, new(Registry), new(Registry)
			f.addToken(node, "kept")
			rollBack := f.saveCopies()
			f.addToken(node, "revoked")
			f.requireTokens(outdated, "kept", "revoked")
			f.revokeToken(node, "revoked")
			f.addToken(node, "later")
			applyFault := map[string]func(){
				"loss":       func() { require.NoError(t, f.store.Delete(t.Context(), copyKeys...)) },
				"corruption": func() { f.putCopies([]byte("not a copy of any register, however long it may be, and never one")) },
				"rollback":   rollBack,
			}[fault]
			applyFault()
			f.requireTokens(node, "kept", "later")

			applyFault()
			_, err := outdated.Read(t.Context(), f.store)
			require.NoError(t, err)
			f.requireTokens(node, "kept", "later")
			f.requireTokens(outdated, "kept", "later")

			applyFault()
			f.addToken(node, "last")
			f.requireTokens(outdated, "kept", "later", "last")
		})
	}
}

func TestRevocationOutlastsChangesToARolledBackList(t *testing.T) {
	f, node, restarted := listFixture{t, memstore.New()}, new(Registry), new(Registry)
	f.addToken(node, "revoked")
	rollBack := f.saveCopies()
	f.revokeToken(node, "revoked")
	rollBack()
	f.addToken(restarted, "first")
	f.addToken(restarted, "second")
	f.requireTokens(node, "first", "second")
	f.requireTokens(restarted, "first", "second")
}

func TestReadRepairsOneLostCopy(t *testing.T) {
	for _, key := range copyKeys {
		f := listFixture{t, memstore.New()}
		f.addToken(new(Registry), "kept")
		require.NoError(t, f.store.Delete(t.Context(), key))
		f.requireTokens(new(Registry), "kept")
		_, err := f.store.Head(t.Context(), key)
		require.NoError(t, err)
	}
}
