package protocol

// DamageOffsets holds, by node, the offset of a frame that its copy claims to hold and cannot supply.
// A recovery records a frame only if no copy supplies it: other damage does not affect the seal.
type DamageOffsets map[string]uint64

// Record adds offset for those of copies that end above it, and reports whether that changed d.
// Each of them must have failed to supply the frame.
func (d DamageOffsets) Record(copies []CopyReport, offset uint64) (isChanged bool) {
	for _, report := range copies {
		if report.End > offset {
			d[report.Node], isChanged = offset, true
		}
	}
	return isChanged
}

// TruncateState makes a damaged copy end at the damage, and so be behind its own proof.
func (d DamageOffsets) TruncateState(state Message) Message {
	if offset, found := d[state.From]; found && offset < state.Synced {
		state.Proofs = state.Proofs.Merge(Proofs{{Node: state.From, Offset: state.Synced}})
		state.Synced = offset
	}
	return state
}
