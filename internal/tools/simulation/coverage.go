package simulation

import "bilberry.dev/bilberry/internal/tools/simulation/history"

// ListRequiredCounts returns the names in Result.Counts that a campaign must reach: every fault, and
// an acknowledged call of every kind. Without them it would pass because it checks too little.
func ListRequiredCounts() []string {
	names := []string{"files_compared", "recoveries", "fault.triggered", "fault.destroy_machine"}
	for _, kind := range []history.Kind{
		history.Write, history.Read, history.Create, history.Import, history.Export, history.Download, history.Resolve,
		history.Fork, history.Restore, history.Delete, history.Move, history.Snapshot, history.Compact, history.Verify,
		history.Sync, history.Drain, history.AcceptLoss,
		history.RestorePublished, history.RestoreUndo, history.RestoreTime, history.RestoreClosedTime,
	} {
		names = append(names, "call."+string(kind)+"."+string(history.Acknowledged))
	}
	for _, required := range listFaults() {
		names = append(names, "fault."+required.name)
	}
	return names
}
