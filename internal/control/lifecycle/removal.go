package lifecycle

// A node gives up its copy of a tenant only here.

func (t *transition) continueRemoval(event Event) {
	switch {
	case event.Kind != Succeeded:
		t.failTask()
	case t.Awaited == FenceCreation:
		t.awaitDestructive(DiscardObjects, CreationFenced)
	case t.Awaited == DiscardObjects:
		t.await(LeaveStream)
	case t.Awaited == LeaveStream && t.Evidence == CreationFenced:
		t.awaitDestructive(DiscardCopy, CreationFenced)
	case t.Awaited == LeaveStream && t.Copy == CopyStandby:
		t.finishTask()
	case t.Awaited == LeaveStream:
		t.await(RetireCopy)
	case t.Task == Eviction:
		t.Copy = CopyAbsent
		t.finishTask()
	default:
		t.State = State{}
	}
}
