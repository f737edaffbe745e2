package lifecycle_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	. "bilberry.dev/bilberry/internal/control/lifecycle" //nolint:revive // The tables read best with bare constants.
)

type stepFunc func(State, Event) (State, []Action)

// listEvents returns every event, with every value of the fields that its kind sets, consistent or not.
func listEvents() []Event {
	var events []Event
	for _, kind := range []EventKind{
		CreateRequested, ReconcileRequested, CleanupRequested, CopyRequested, AttachRequested, DeleteRequested,
		RestoreRequested, EvictRequested, NameCheckRequested, OwnershipLost, ExpiryFinished, Succeeded, Refused, Failed,
		SwitchChosen, LossAccepted, NameTaken, SourceLost, DatabaseOpened, DatabaseDamaged,
	} {
		events = append(events, Event{Kind: kind})
	}
	events = append(events, Event{Kind: Failed, Copy: CopyUnverified})
	protections := []Protection{Protected, Repairing, Unrepairable}
	for _, protection := range protections {
		for _, kind := range []EventKind{MoveRequested, BackupVerified, BackupDamaged, LogCovered} {
			events = append(events, Event{Kind: kind, Protection: protection})
		}
	}
	for _, existence := range []Existence{ExistenceUnknown, Creating, Live, Deleted, Undeleting, Expired} {
		for _, localCopy := range []LocalCopy{CopyAbsent, CopyUnverified, CopyComplete} {
			for _, name := range []NameBinding{NameUnchecked, NamePending} {
				events = append(events, Event{Kind: Loaded, Existence: existence, Name: name, Copy: localCopy})
			}
			for _, ownership := range []Ownership{OwnerUnknown, Foreign, Abandoned, Loading} {
				for _, protection := range protections {
					events = append(events, Event{Kind: Inspected, Existence: existence, Ownership: ownership,
						Protection: protection, Copy: localCopy})
				}
			}
		}
	}
	// Load gives a pending name with every Undeleting, and neither of these two values.
	return slices.DeleteFunc(events, func(event Event) bool {
		return event.Kind == Loaded && (event.Existence == ExistenceUnknown || event.Existence == Creating ||
			event.Existence == Undeleting && event.Name != NamePending)
	})
}

type vertex struct {
	state    State
	observer observer
}

type exploration struct {
	// paths has the shortest sequence of events that reaches each vertex.
	paths   map[vertex][]EventKind
	actions map[Action]bool
}

// exploreStates applies every event to every reachable state, and stops at the first violation.
func exploreStates(step stepFunc) (exploration, error) {
	result := exploration{paths: map[vertex][]EventKind{{}: nil}, actions: map[Action]bool{}}
	events := listEvents()
	for queue := []vertex{{}}; len(queue) > 0; queue = queue[1:] {
		for _, event := range events {
			next := queue[0]
			var actions []Action
			next.state, actions = step(next.state, event)
			err := errors.Join(next.observer.observeStep(event, actions), checkState(queue[0], next, actions))
			if err != nil {
				return result, fmt.Errorf("after %q and %+v: %w", result.paths[queue[0]], event, err)
			}
			for _, action := range actions {
				result.actions[action] = true
			}
			if _, isKnown := result.paths[next]; !isKnown {
				result.paths[next] = append(slices.Clone(result.paths[queue[0]]), event.Kind)
				queue = append(queue, next)
			}
		}
	}
	return result, nil
}

// checkState compares what the state tells the executor with what the observer saw.
func checkState(previous, next vertex, actions []Action) error {
	state := next.state
	isRetryScheduled := slices.ContainsFunc(actions, func(action Action) bool {
		return slices.Contains([]ActionKind{RetrySoon, RetryAfterStandby}, action.Kind)
	})
	switch hasTaskEnded := previous.state.Task != NoTask && state.Task == NoTask; {
	case state.Awaited != next.observer.outstanding || (state.Task == NoTask) != (state.Awaited == ""):
		return fmt.Errorf("state %+v does not await the outstanding action %q", state, next.observer.outstanding)
	case state.HoldsName() && (!next.observer.holdsName || next.observer.isDeleted):
		return fmt.Errorf("state %+v serves a name that it has not bound", state)
	case state.Task == NoTask && (state.IsServed() != next.observer.isLoaded || state.Ownership == Detached):
		return fmt.Errorf("state %+v is idle, but the tenant is paused or only partly loaded", state)
	case hasTaskEnded && !state.IsServed() && state != State{} && !isRetryScheduled:
		return fmt.Errorf("state %+v is never cleaned up", state)
	}
	return nil
}

func TestNoStateReachesADestructiveActionWithoutItsEvidence(t *testing.T) {
	result, err := exploreStates(Step)
	require.NoError(t, err)
	t.Logf("%d events were applied to each of %d states", len(listEvents()), len(result.paths))

	// A machine that destroyed nothing would pass too.
	var destructive []Action
	for action := range result.actions {
		if action.Evidence != NoEvidence {
			destructive = append(destructive, action)
		}
	}
	var expected []Action
	for kind, evidences := range map[ActionKind][]Evidence{
		DiscardCopy:       {NeverCommitted, CreationFenced},
		ReleaseLog:        {CoveredBySegments},
		DiscardObjects:    {CreationFenced},
		OverwriteDatabase: {StatePreserved},
		CommitSwitch:      {StatePreserved},
		MarkDeleted:       {ClientRequest, NeverServed},
	} {
		for _, evidence := range evidences {
			expected = append(expected, Action{Kind: kind, Evidence: evidence})
		}
	}
	require.ElementsMatch(t, expected, destructive)
}

// misreadEvent returns a Step that applies change to its input first.
func misreadEvent(change func(State, *Event)) stepFunc {
	return func(state State, event Event) (State, []Action) {
		change(state, &event)
		return Step(state, event)
	}
}

// confuseResults returns a Step that takes the result actual of action for assumed.
func confuseResults(action ActionKind, actual, assumed EventKind) stepFunc {
	return misreadEvent(func(state State, event *Event) {
		if state.Awaited == action && event.Kind == actual {
			event.Kind = assumed
		}
	})
}

// skipAction returns a Step that assumes the result of action instead of asking for it.
func skipAction(action ActionKind, assumed EventKind) stepFunc {
	return func(state State, event Event) (State, []Action) {
		next, actions := Step(state, event)
		if len(actions) == 0 || actions[len(actions)-1].Kind != action {
			return next, actions
		}
		next, later := Step(next, Event{Kind: assumed})
		return next, append(actions[:len(actions)-1], later...)
	}
}

func TestExplorationFindsPlantedMistakes(t *testing.T) {
	for mistake, step := range map[string]stepFunc{
		"a missing manifest means an unfinished creation": misreadEvent(func(_ State, event *Event) {
			if event.Kind == Inspected && event.Existence == ExistenceUnknown {
				event.Existence = Creating
			}
		}),
		"every loaded tenant has a pending name": misreadEvent(func(_ State, event *Event) {
			if event.Kind == Loaded {
				event.Name = NamePending
			}
		}),
		"the log is released during a repair": misreadEvent(func(_ State, event *Event) {
			if event.Kind == LogCovered {
				event.Protection = Protected
			}
		}),
		"the copy of a served tenant is retired":      skipAction(Unload, Succeeded),
		"an in-place restore preserves no undo state": skipAction(PreserveState, Succeeded),
		"a creation is discarded without a fence":     skipAction(FenceCreation, Succeeded),
		"a tenant is served without binding its name": skipAction(BindName, Succeeded),
		"a claim is committed outside the stream":     skipAction(JoinStream, Succeeded),
		"a handoff is sent while attached":            skipAction(Detach, Succeeded),
		"an unknown commit is rolled back":            confuseResults(OverwriteDatabase, Failed, Refused),
		"a damaged tenant is claimed without consent": confuseResults(CopyDatabase, BackupDamaged, LossAccepted),
	} {
		_, err := exploreStates(step)
		require.Error(t, err, mistake)
		t.Logf("%s: %.200s", mistake, err)
	}
}
