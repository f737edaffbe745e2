package simulation

import (
	"fmt"
	"time"

	"bilberry.dev/bilberry/internal/tools/simulation/history"
)

// clockSetter makes some clocks differ from true time by offset.
type clockSetter func(offset time.Duration)

func (a actor) recordClockFault() {
	a.recorder.changeHistory(func(h *history.History) {
		h.ClockFaults = append(h.ClockFaults, a.clock.Now())
	})
}

// stepClocks applies unless a clock is wrong already. The promises do not cover two independent clock faults.
func (a actor) stepClocks(subject string, setOffset clockSetter, offset time.Duration) injection {
	if a.hasWrongClock {
		return injection{}
	}
	a.hasWrongClock = true
	a.recordClockFault()
	setOffset(offset)
	return injection{description: fmt.Sprintf("step the clock of %s by %s", subject, offset), heal: func() {
		setOffset(0)
		a.hasWrongClock = false
	}}
}

func (a actor) drawClockOffset() time.Duration {
	offset := pickOne(a.random, 5*time.Second, time.Minute, time.Hour, a.plan.settings.Retention+24*time.Hour)
	return pickOne(a.random, offset, offset, -offset)
}

func (a actor) setNodeClockOffsets(offset time.Duration) {
	for _, machine := range a.cluster.Machines {
		machine.SetClockOffset(offset)
	}
}

func (a actor) stepOneClock() injection {
	machine := a.pickMachine()
	return a.stepClocks(machine.ID, machine.SetClockOffset, a.drawClockOffset())
}

func (a actor) stepStoreClock() injection {
	return a.stepClocks("the store", a.cluster.SetStoreClockOffset, a.drawClockOffset())
}

// stepNodeClocks is a wrong time server.
func (a actor) stepNodeClocks() injection {
	return a.stepClocks("every node", a.setNodeClockOffsets, a.drawClockOffset())
}

// stepEveryClock leaves only the monotonic clocks to reveal the step, and only for as long as the step is.
// So no node may restart while it lasts, and it must heal sooner than that.
func (a actor) stepEveryClock() injection {
	return a.stepClocks("every node and the store", func(offset time.Duration) {
		a.setNodeClockOffsets(offset)
		a.cluster.SetStoreClockOffset(offset)
	}, pickOne(a.random, time.Hour, -time.Hour, a.plan.settings.Retention+24*time.Hour))
}

// suspendMachines is the suspension of a host that runs every node and the store.
func (a actor) suspendMachines() injection {
	if a.hasWrongClock {
		return injection{}
	}
	duration := pickOne(a.random, 5*time.Second, 20*time.Second, time.Minute)
	a.recordClockFault()
	a.clock.SuspendMachines(duration)
	return injection{description: fmt.Sprintf("suspend every machine for %s", duration)}
}
