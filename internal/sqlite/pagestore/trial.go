package pagestore

import "bilberry.dev/bilberry/internal/base/resource"

// trialSpace covers the spill file of a trial.
type trialSpace struct {
	reservation   *resource.Reservation
	reservedBytes int64
}

// BeginTrial returns a Transaction on the state of v that takes no write lock, and cannot commit. It outlasts v.
func (v *View) BeginTrial() (*Transaction, error) {
	s := v.state.store
	if s.isReadOnly() {
		return nil, errReadOnly
	}
	s.mutex.Lock()
	err := v.state.checkReadableLocked()
	if err == nil {
		v.state.referenceCount++
	}
	s.mutex.Unlock()
	if err != nil {
		return nil, err
	}
	t := s.newTransaction(v.state)
	t.trial = &trialSpace{reservation: s.options.Disk.NewReservation(s.options.Owner)}
	return t, nil
}

func (t *trialSpace) reserveBytes(neededBytes int64) error {
	if neededBytes <= t.reservedBytes {
		return nil
	}
	err := t.reservation.Resize(addSlack(neededBytes))
	if err == nil {
		t.reservedBytes = addSlack(neededBytes)
	}
	return err
}
