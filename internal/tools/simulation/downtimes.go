package simulation

import (
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
	"bilberry.dev/bilberry/internal/tools/simulation/history"
)

func (r *run) recordProcessChange(machine *cluster.Machine, isRunning bool) {
	r.recorder.changeHistory(func(h *history.History) {
		if !isRunning {
			h.Downtimes = append(h.Downtimes, history.Downtime{Machine: machine.ID, Start: r.clock.Now()})
			return
		}
		for index := range h.Downtimes {
			if downtime := &h.Downtimes[index]; downtime.Machine == machine.ID && downtime.End.IsZero() {
				downtime.End = r.clock.Now()
			}
		}
	})
}
