// Package proof constructs the argument of deletion.Delete. Only the packages under store can import it, and
// there only a function that has checked the fact behind a layout.DeletionRule calls New.
package proof

import (
	"slices"

	"bilberry.dev/bilberry/internal/store/layout"
)

// Proof states that the objects at its keys may be deleted now. The zero value has no keys.
type Proof struct{ keys []string }

// New returns the proof of rule for those of keys whose kind has that rule. A key of no known kind is left out.
func New(rule layout.DeletionRule, keys ...string) Proof {
	return Proof{keys: slices.DeleteFunc(slices.Clone(keys), func(key string) bool {
		kind, isKnown := layout.ClassifyKey(key)
		return !isKnown || !kind.AllowsDeletion(rule)
	})}
}

// ListKeys returns a copy of the keys of p.
func (p Proof) ListKeys() []string { return slices.Clone(p.keys) }
