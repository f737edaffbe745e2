package lifecycle

// A node removes its copy of a tenant only here.

func (t *transition) continueRemoval(event Event) {
	switch {
	case event.Kind != Succeeded:
		t.failTask()
	case t.Awaited == FenceCreation:
		t.awaitDestructive(DiscardObjects, CreationFenced)
	case t.Awaited == DiscardObjects:
		t.await(LeaveStream)
	case t.Awaited == LeaveStream && t.Evidence != NoEvidence:
		t.removeCopy(t.Evidence)
	case t.Awaited == LeaveStream && t.Copy == CopyAbsent:
		t.await(Forget)
	case t.Awaited == LeaveStream:
		t.await(VerifyCopy)
	case t.Task == Eviction:
		t.Copy = CopyAbsent
		t.finishTask()
	default:
		t.State = State{}
	}
}

func (t *transition) removeCopy(evidence Evidence) {
	t.emitDestructive(DropLog, evidence)
	t.awaitDestructive(DeleteFiles, evidence)
}

// continueCopyVerification removes the copy of another node's tenant once the store is shown to hold
// all of it. If the store does not, the copy is offered to the owner for a repair and verified again.
func (t *transition) continueCopyVerification(event Event) {
	switch {
	case t.Awaited == VerifyCopy && event.Kind == BackupVerified:
		t.Copy = CopyPartial
		t.removeCopy(ReadFromStore)
	case t.Awaited == VerifyCopy && event.Kind == BackupDamaged && t.Copy == CopyUnique:
		t.failTask()
	case t.Awaited == VerifyCopy && event.Kind == BackupDamaged:
		t.await(OfferCopy)
	case t.Awaited == OfferCopy && event.Kind == Succeeded:
		t.Copy = CopyUnique
		t.await(VerifyCopy)
	case t.Awaited == OfferCopy:
		t.Copy = CopyOffered
		t.failTask()
	default:
		t.Copy = CopyPartial
		t.failTask()
	}
}
