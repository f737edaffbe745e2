package lifecycle

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A drain repeats the claim of an Abandoned tenant, and starts the cleanup only of a Foreign one.
func TestLostClaimLeavesTheTenantForeign(t *testing.T) {
	var state State
	for _, event := range []Event{
		{Kind: ReconcileRequested},
		{Kind: Inspected, Existence: Live, Ownership: Abandoned},
		{Kind: Succeeded}, // CopyDatabase
		{Kind: Succeeded}, // JoinStream
		{Kind: Refused},   // CommitClaim
		{Kind: Inspected, Existence: Live, Ownership: Foreign, Copy: CopyUnverified},
	} {
		state, _ = Step(state, event)
	}
	require.Equal(t, State{Existence: Live, Ownership: Foreign, Copy: CopyStandby}, state)
}
