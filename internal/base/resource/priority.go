package resource

// Priority selects how much of a Pool a reservation must leave free. Work that is refused at one priority
// leaves room for the work of every higher one.
type Priority uint8

const (
	// Normal leaves the owner's total divided by Kind.ShareRatio, and the pool's headroom.
	Normal Priority = iota
	// Elevated leaves half as much, and may use the headroom.
	Elevated
	// High leaves a quarter as much.
	High
	// Critical is for work that frees the resource. Whatever its owner holds, one reservation may
	// take half of what is free, or a small part of Meter.Floor.
	Critical
)

const (
	// The last 1/headroomDivisor of a pool, or what one owner leaves if that is less, is for owners that hold at most
	// 1/smallOwnerDivisor of it. Without it, each large owner would leave only a fraction of what the previous one left.
	headroomDivisor   = 8
	smallOwnerDivisor = 256
	// floorDivisor bounds the part of Meter.Floor that one Critical reservation takes.
	floorDivisor = 4
)

// marginEighths is the part of its total or of Meter.Floor, whichever is less, that an owner also leaves free.
var marginEighths = [...]int64{Normal: 5, Elevated: 4, High: 3, Critical: 2}

// computeLimit returns the highest total that the owner of growing may reach now. The caller holds the mutex.
func (p *Pool) computeLimit(growing *Reservation, priority Priority) int64 {
	free, total := p.capacity-p.reserved, p.totals[growing.owner]
	available := max(0, free+total)
	if growing.owner == Node {
		return available
	}
	// What the floor is for, such as a log file, is allocated in large steps. Those must not take the smaller owners' room.
	eighths := marginEighths[priority]
	limit := max(available-p.meter.Floor/8*eighths, available/(8+eighths)*8)
	limit -= limit / ((p.kind.ShareRatio + 1) << priority)
	switch priority {
	case Normal:
		limit = min(limit, available-p.capacity/max(headroomDivisor, p.kind.ShareRatio+1))
	case Critical:
		amount := growing.amount
		limit = max(limit, total+(free-amount)/2, total+min(p.meter.Floor/floorDivisor-amount, free+p.meter.Floor))
	default:
	}
	if p.kind.IsLasting {
		return max(0, limit)
	}
	return max(limit, min(available, max(1, p.capacity/smallOwnerDivisor)))
}
