package console_test

import (
	"testing"

	"bilberry.dev/bilberry/internal/base/adminapi"
)

func TestFleetPageShowsTheLargestLagAndTheProblemsOfTheMirrorShards(t *testing.T) {
	t.Parallel()
	openFleet := func(mirrors ...adminapi.FleetMirror) *browser {
		return openStubConsole(
			t,
			newStubResponse(adminapi.Fleet{Nodes: buildLargeFleet().Nodes[:1], Mirrors: mirrors}),
			"",
		)
	}
	openFleet().waitForText("main", "Mirror: none")
	openFleet(
		adminapi.FleetMirror{Status: &adminapi.MirrorStatus{LagSeconds: 3}},
		adminapi.FleetMirror{Status: &adminapi.MirrorStatus{LagSeconds: 12}},
	).waitForText("main", "Mirror: 12")
	b := openFleet(
		adminapi.FleetMirror{Status: &adminapi.MirrorStatus{FailedCount: 2}},
		adminapi.FleetMirror{URL: "http://mirror-2:9400", Error: "connection refused"},
	)
	for _, text := range []string{
		"Mirror: lag unknown", "http://mirror-2:9400 did not answer", "2 tenants could not be mirrored",
	} {
		b.waitForText("main", text)
	}
}
