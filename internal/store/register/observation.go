package register

import (
	"errors"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

type copyCondition int

const (
	copyAbsent copyCondition = iota
	copyValid
	copyCorrupt
	// copyUnreadable has unknown content, which may be valid.
	copyUnreadable
)

// copyState is a copy as last seen. etag is empty if it is absent, and id is zero unless it is valid.
type copyState struct {
	condition copyCondition
	etag      string
	id        changeID
}

type observedCopy struct {
	copyState
	record record
	// damage is the cause of copyCorrupt or copyUnreadable.
	damage error
}

// observation is the result of one parallel read of the copies.
type observation [copyCount]observedCopy

func (o observation) getStates() [copyCount]copyState {
	return [copyCount]copyState{o[0].copyState, o[1].copyState}
}

// isRegular reports whether both copies are valid, and equal or between the two writes of a change.
func (o observation) isRegular() bool {
	return o[1].id.revision > 0 && (o[0].id == o[1].id || o[0].id.revision == o[1].id.revision+1)
}

// needsRepair reports whether exactly one copy holds the newest record.
func (o observation) needsRepair() bool { return o[0].id != o[1].id }

func (o observation) getNewestIndex() int {
	if o[0].id.revision > o[1].id.revision {
		return 0
	}
	return 1
}

// getNewest returns the zero record if no copy is valid.
func (o observation) getNewest() record { return o[o.getNewestIndex()].record }

// findDamage returns nil if a copy is valid, and for the states that an interrupted
// creation can leave: no copy 1, and no copy 0 or a torn first revision. Create can also leave a torn copy 1.
func (o observation) findDamage(key string) error {
	if o.getNewest().revision > 0 {
		return nil
	}
	for index, current := range o {
		if current.condition == copyUnreadable {
			return objectstore.ClassifyReadError(formatCopyKey(key, index), current.damage)
		}
	}
	if o[1].condition == copyCorrupt && (!errors.Is(o[1].damage, errFirstRevisionPrefix) || !isCreatedConcurrently(key)) {
		return failure.NewCorrupt(formatCopyKey(key, 1), o[1].damage)
	}
	if o[0].condition == copyCorrupt && (!errors.Is(o[0].damage, errTruncated) || errors.Is(o[0].damage, errAfterCreation)) {
		return failure.NewCorrupt(formatCopyKey(key, 0), o[0].damage)
	}
	return nil
}
