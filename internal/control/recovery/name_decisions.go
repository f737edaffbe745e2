package recovery

import (
	"fmt"
	"slices"
	"strings"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/catalog"
)

// A tenant that was deleted before format 4 without a commit has the same manifest as an aborted creation.
// If the copy's names do not show it either, they may only be older than it, so the operator decides.

// NameDecision states whether a deleted tenant held its name, or was an aborted creation.
type NameDecision struct {
	Tenant      chain.TenantID
	HasHeldName bool
}

// isUndecided reports whether t may have held its name, although nothing in the copy shows it.
func isUndecided(t *tenant) bool {
	m := t.next
	return m != nil && m.IsDeleted() && !m.IsTombstone() && !hasHeldName(m) && !catalog.IsFailedCreation(m)
}

// applyNameDecisions records the decisions in the manifests. It accepts those that an earlier attempt has recorded.
func (r *recovery) applyNameDecisions() error {
	for _, decision := range r.decisions {
		t := r.tenants[decision.Tenant]
		switch {
		case t == nil || t.next == nil:
			return failure.Errorf(failure.InvalidRequest, "the store has no tenant with the id %s", decision.Tenant)
		case isUndecided(t):
			t.next.HasHeldName, t.next.IsCreationAborted = decision.HasHeldName, !decision.HasHeldName
		case hasHeldName(t.next) != decision.HasHeldName:
			return failure.Errorf(failure.InvalidRequest, "whether tenant %s held the name %q is already known to be %t",
				t.id, t.name, hasHeldName(t.next))
		}
	}
	return nil
}

// checkHoldersKnown refuses a plan in which an undecided tenant would replace the holder of its name.
func (r *recovery) checkHoldersKnown() error {
	var descriptions []string
	for _, t := range r.tenants {
		if holder := r.holders[t.name]; isUndecided(t) && (holder == nil || isPreferredHolder(t.next, holder.next)) {
			descriptions = append(descriptions,
				fmt.Sprintf("%s (%q, created %s, deleted %s)", t.id, t.name, t.next.CreatedAt, t.next.DeletedAt))
		}
	}
	if len(descriptions) == 0 {
		return nil
	}
	slices.Sort(descriptions)
	return failure.Errorf(failure.Conflict, "the store does not show whether these tenants, which were deleted before format 4, "+
		"held their names or were aborted creations; pass each id to --held-name or --aborted-creation: %s", strings.Join(descriptions, ", "))
}
