package manifest

import "strings"

// UndoSuffix ends the id of a generation that starts just before an in-place restore. An earlier release started
// it afterwards, with the same reason. It is not a field, so that such a release can still rewrite the manifest.
const UndoSuffix = "-undo"

// StartsAtUndoPoint reports whether the generation's base is the state that an in-place restore replaced.
func (g Generation) StartsAtUndoPoint() bool { return strings.HasSuffix(g.ID, UndoSuffix) }

// FindPendingUndoPoint returns the oldest generation that StartsAtUndoPoint and has a pending snapshot, or nil.
func (m *Manifest) FindPendingUndoPoint() *Generation {
	for index, generation := range m.Generations {
		if generation.StartsAtUndoPoint() && generation.IsPending() {
			return &m.Generations[index]
		}
	}
	return nil
}
