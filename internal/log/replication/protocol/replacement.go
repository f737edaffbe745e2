package protocol

// A process that another has replaced on an empty disk may still run, with a verified copy that lacks whatever
// the replacement acknowledges. A recovery of an earlier release counts that copy. No process has a copy of a
// later epoch, so the leader ignores the replacement and ends its epoch. The next epoch needs the store, so for a learner it first
// waits for the write of a proposal, and commits with its members until then.

// isUnsafeReplacement reports whether status, the first of an incarnation, lacks a copy that such a recovery may still count.
func (l *Leader) isUnsafeReplacement(status Message) bool {
	mayCountFormerCopy := l.hasUncheckedCopy[status.From]
	delete(l.hasUncheckedCopy, status.From)
	return l.isReplaced[status.From] || mayCountFormerCopy && !status.Has(FlagPresent)
}

// recordUncheckedCopy follows each status of p. A leaving process is about to stop, and its copy may be discarded.
func (l *Leader) recordUncheckedCopy(p *peer) {
	switch areChecked := l.options.AreProcessesChecked; {
	case p.isLeaving:
		delete(l.hasUncheckedCopy, p.node)
	case l.opened && p.present && areChecked != nil && !areChecked():
		l.hasUncheckedCopy[p.node] = true
	}
}
